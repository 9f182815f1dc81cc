# K92: One monitor with a disk from before a restore overwrites the current ones

Found by the overrides tester, a model.

**How it showed.** That disk had a higher term than the restored cluster, kept its view, and won an election.

**Cause.** A cold start did not raise the term, and a recovery ordered states by term first.

**Fix.** A cold start raises the term to its floor, and a recovery orders states by cold start, version and then
term. If the clock was set back, the former disk can also have the later cold start. A majority that is in service
has missed no cold start, so it ignores such a monitor, which then discards its state and floors and recovers as
with an empty disk.

**What remains.** That last rule needs a majority of the others in service, and a monitor whose marker does not
prove its disk. A former disk with higher generations still causes one needless cold start. If the former disk has the later cold start and returns
during a cold start, the evidence is that of a current disk beside two old ones, which must win. The shards then wait for `force`;
`test_monitor_with_a_disk_of_a_trial_run_catches_up_in_a_cold_start` is the expected failure.

**Why that wait has no fix.** The steps of that test are also this execution: the cluster serves and saves a write, power fails, and two monitors and both targets return with old disks. Only the operator's intent differs,
and no node has it. Serving would revert the saved write without `force`, against P1. Serving if the later run has saved nothing is no way out, because with two copies the floors lag by up to 5 s, so one monitor's disk cannot show that.
Keeping the others' views until `force` would not end the wait either.

**Cost.** None.

**Test.** `ColdStartTest.FormerDiskWithAHigherTermCatchesUp` and `FormerDiskWithAColdStartOfItsOwnCatchesUp`.
