# K11: A host aborted if its batch was unreadable once

Found by the history tester, a model.

**Symptom.** `check failed: batch.count == 0` at the first write after a host's start.

**Cause.** The return of the batch read an empty substitute. The refill read the repaired block, and asserted that it
was empty.

**Fix.** The refill fails instead, and the next one returns the batch first.

**Cost.** None.

**Tests.** `UnavailableBlockTest.ABatchThatWasUnreadableAtItsReturnIsReturnedLater` aborts without the fix. The tester's
script passes.
