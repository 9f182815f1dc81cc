# K1451: Some interrupted detaches cannot be repeated (open)

- **Found by** a model, as the remainder of [K1350](K1350-crash-during-a-detach.md). A model tester reproduced the detach that names a disk. The fence and the shared disk were only read.
- **Symptom.** The repeated `detach --saved` succeeds, but `attach --after` is refused, although no write was lost.
- **Cause.** Only a whole token can be marked as ending, so a named disk is saved as stale before its header changes. A crash makes each attachment of a shared disk stale, and a fence makes the detaching one so.
- **No fix was built.** A mark for each disk needs a new registry format. The refusal loses no data.
- **Test.** The expected failure `test_detach_of_a_named_disk_can_be_repeated_after_a_crash`.
