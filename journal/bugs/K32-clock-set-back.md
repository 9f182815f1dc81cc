# K32: Safety after old monitor disks depends on the wall clock

Found by the overrides tester, a model, from a limit that the manual admitted.

**How it showed.** With the clock set back, a paused target spread its lost view and stopped the volume. A
discarded log outranked the current one, and `status` named its target for `force`.

**Cause.** Only the wall clock ordered and separated two cold starts from the same backup.

**Fix.** A random offset separates them ([K87](K87-repeated-shard-epoch.md)). Nothing can order two histories that
have never met, so the monitors in service take theirs as the valid one. If a member has a later cold start, they
renumber their own above it. If an excluded target has a later epoch, its commits are ignored, and the serving
primary starts a higher epoch. A target takes no view of another cold start from its peer. A resync is full unless
the common position follows the last override.

If the discarded log first returns during a later cold start, `status` named it for `force`, because it has the higher epochs. The full
reports now list each log's epochs. A log that is ahead of the view but lacks the epoch of the view's floor belongs to another history. `status`
then names no target, and `force` fails until the operator has stopped the one to discard. That target's settings are not restored.

Only the operator can know the order: the same disks result with right clocks if the other override came second, and the monitors were then
restored once more.

**Cost.** Hosts lose their leases for a heartbeat when the cold start is renumbered. If the monitors have lost an override, the operator
must stop the other target before `force`. The reports have a new field.

**Test.** `ColdStartTest.*/1`, in which the clocks step back, `PolicyTest.ServingPrimaryOvertakesAnAbandonedLog`, and
`test_status_and_force_do_not_choose_between_two_overrides`, which fails without the last fix.
