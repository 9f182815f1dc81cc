# K442: The override of a failed `force` is committed later

Found by a tester, a model. It is what [K336](K336-delayed-force.md) left.

**How it showed.** Both followers' disks stalled, and `force target-1` failed with an error that referred to `events`, which had no override. The operator started target-0.
The override was committed when the followers returned, and target-0's saved write reverted.

**Cause.** The leader had proposed the view, and any later quorum with that monitor commits it. `events` and `status` show only committed views.

**Fix.** The command no longer reports a failure that it cannot know.

- Each request names the committed view that it changes. A view has one successor, so a repeated request is harmless, and any later view shows the outcome.
- After a request without a definite answer, the command ends only when it has seen a later view. After its 10 s, a refusal or a signal, it asks for a successor without changes.
  A commit of the same view in a later term would not do: a cold start takes the highest version on any disk, which can be the proposal.
- Monitors that have already stalled would make every such command wait, so it first asks for an election, and fails without a proposal if none completes.
  An empty view cannot serve for that, because an unconfirmed view must keep its version (I22).

**Rejected, by reasoning.** A returning target that voids an unused override: the forced one may serve first, as in the test, and the monitors cannot tell whether the command has reported success.
A prepared override in the view, which the command confirms: it changes the stored format, and a command that is killed after its confirmation leaves the same doubt. That remainder is [K456](K456-killed-force.md).

**Cost.** One election and about 100 ms for each `force` of a target. The command can wait without a timeout. In one simulated run each, monitor disks with 200 to 300 ms for each operation made it take 3.6 s,
and 500 to 750 ms 8.7 s. With 1 to 1.5 s it failed without effect. The ticket and the request have new fields; no stored format changes.

**Tests.** `test_failed_force_has_no_later_effect` fails without the fix. `PendingOverride.ForceSucceedsExactlyIfItsOverrideIsCommitted` starts four kinds of fault at 64 moments, also during a cold start and with a signal.
