# K1332: Going back to 0.3.0 keeps a target drained for a spare (open)

- **Found by** a model tester, once. The cause was read from the code.
- **Symptom.** The monitors went back to release 0.3.0 while they drained a target for a spare. It stayed `drained`, and the spare unused.
- **Cause.** The automatic drain is `is_drained` with the replacement state `due`. Release 0.3.0 takes every drain for the operator's, and clears only that state.
- **Why it is open.** `is_drained` is the only field that makes a target of either release hand its shards over and stay out of sync. Deriving the drain from `due` alone would end it once the target has left
  its last shard, and the resync that follows would cancel the replacement. No format changes in 0.4.0, so no `upgrade finalize` can delay the feature.
- **Remedy.** The upgrade guide has the step `target undrain`.
- **Test.** None, because it needs the programs of release 0.3.0.
