# K34: Flushes succeeded briefly on a deleted store

Recorded in the review of old disks, and reproduced by the overrides tester, a model. This entry covers only that part of K34.

**Symptom.** With its peer down, a target acknowledged writes for a moment after its store file was deleted. A crash then lost them.

**Cause.** The store counted as a copy until a heartbeat had reported the loss and a view had recorded it.

**Fix.** The only in-sync target checks that its path still names its file before each acknowledgement, and otherwise withholds the commit, as it does below `min_copies`.

**Cost.** Three system calls for each acknowledgement while a shard has one copy, beside its round trip to the monitors. Their time was not measured. Data that was saved before the deletion
still exists only in the open file until the peer has it.

**Test.** `StoreFault.NoCommitIsAcknowledgedAfterTheDeletionOfTheOnlyCopy` fails without the check.
