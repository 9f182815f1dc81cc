# K20: `status` names the stale target to force

Found by the operator tester, a model.

**How it showed.** The operator forced the target that `status` named, and the resync overwrote 600 saved blocks on
its running peer.

**Cause.** `status` named the first target with an unknown epoch. `force` looked for newer copies only among the
in-sync targets of the old view, and forced every shard if the target was behind on all.

**Fix.** `status` names the running target with the most newest logs, gives both positions, and says if a target
has not reported. While the view may be old, `force` leaves out each shard of which the running peer has the newer
log, and fails if none remains.

**Cost.** To discard the newer logs, the operator must stop that peer.

**Test.** `test_status_names_the_target_with_the_newest_logs`.
