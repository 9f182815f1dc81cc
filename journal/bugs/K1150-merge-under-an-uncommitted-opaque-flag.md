# K1150: A merge emptied the parent under an uncommitted opaque flag

- **Found by** a model tester.
- **Symptom.** A host lost power during a snapshot's deletion and a trim. The trimmed blocks then had neither their saved content nor zeros, but that of an older snapshot.
- **Cause.** The merge saw the trim's opaque flag in the cache, skipped the copy, and durably zeroed the parent's extent. It committed only the mappings of modifications that had ended.
- **Fix.** Before it zeroes anything, the merge commits every change of the child's map block; see [the design](../request-dependencies.md).
- **Cost.** A batch also waits for the commit of the previous one, in parallel with its own data.
- **Test.** `MergeBesideTrim.AnUncommittedOpaqueFlagExposesNoOlderSnapshot`.
