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

**What remains.** If the discarded log first returns during a later cold start, the evidence is the same as if the
monitors had lost an override of that target. The volume waits, and `status` names the target with the higher
epochs, which is then the wrong one. The same wait occurs if the target is still listed as in sync.

**Cost.** Hosts lose their leases for a heartbeat when the cold start is renumbered.

**Test.** `ColdStartTest.*/1`, in which the clocks step back, and
`PolicyTest.ServingPrimaryOvertakesAnAbandonedLog`.
