# K1451: Some interrupted detaches cannot be repeated (open)

- **Found by** a model, as the remainder of [K1350](K1350-crash-during-a-detach.md). A model tester reproduced the detach that names a disk. The fence and the shared disk were only read.
- **Symptom.** The repeated `detach --saved` succeeds, but `attach --after` is refused, although no write was lost.
- **Cause.** Only a whole token can be marked as ending, so a named disk is saved as stale before its header changes. A crash makes each attachment of a shared disk stale, and a fence makes the detaching one so.
- **Fix.** A named disk gets its own mark, as an entry of the token's list of saved disks that is no valid name. The earlier belief that this needs a new format was wrong. A fence suspends a marked attachment
  as a crash does, unless it had unsaved writes. A marked disk does not count when its token resumes all disks or none.
- **Cost.** One more write of the token file for such a detach.
- **Open.** An attachment of a shared disk never resumes after a crash or fence, because its VM may have been started elsewhere since, which the header need not show. A repeated
  `detach --migrated` would then release the waiting writes of the successor beside that copy. The refusal loses no data, so it stays.
- **Tests.** `test_detach_of_a_named_disk_can_be_repeated`, and the expected failure `test_detach_of_a_shared_disk_can_be_repeated_after_a_crash`.
