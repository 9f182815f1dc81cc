# K221: `force` reports shards that it left out, and `status` names the same target for ever

Found by the operator tester, a model.

**How it showed.** After a power cut under load and the loss of the monitors' disks, each target had the longer log of some shard. `force` of the named
one listed all shards and gave no outcome. `status` named it again, and only `force` of the other one ended the wait.

**Cause.** The command listed the shards whose revision had changed, and the end of a cold start changes all. The choice of the target counted the shards
that were already forced.

**Fix.** The command lists the shards with a new override, and says at once if the view is still old. Forced shards count neither for the
choice nor for a repeated command, which is refused.

**Cost.** A new field in the status message.

**Test.** `test_status_names_each_target_that_has_a_longer_log`, which fails without the fix.
