# K88: A host starts an epoch that it has ended

Found by the overrides tester, a model.

**How it showed.** A host saw `fencing` and dropped its cache, and the monitors then lost that view. It started the
same epoch again with an empty journal, and saved first writes read as zeros.

**Cause.** `follow_entry` started any `active` entry with its own incarnation.

**Fix.** A host starts only an epoch above the last one that it has ended. The leader fences an active entry whose
process reports that epoch as ended, which replays the journal, and starts the next epoch above the reported one.

**Cost.** None.

**Test.** `ColdStartTest.HostDoesNotRestartAnEpochThatALostViewHasEnded`.
