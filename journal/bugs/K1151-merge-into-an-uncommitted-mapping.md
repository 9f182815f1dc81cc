# K1151: A merge moved the only copy into a client's uncommitted extent

- **Found by** a model tester.
- **Symptom.** A host lost power during the deletion of a cloned snapshot and a large trim. Saved blocks beside the trim were lost.
- **Cause.** The running trim had mapped an extent. The merge copied the parent's blocks into it, and zeroed the parent, without a commit of that mapping.
- **Fix and cost.** Those of [K1150](K1150-merge-under-an-uncommitted-opaque-flag.md).
- **Test.** `MergeBesideTrim.AnUncommittedMappingDoesNotGetTheOnlyCopy`.
