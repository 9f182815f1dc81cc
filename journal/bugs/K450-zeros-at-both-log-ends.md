# K450: Zeros at the end of a log lose saved writes silently if the peer's log is no longer

Found by a tester, a model. The last section closes it. The README said of this remainder of [K77](K77-log-cut-at-start.md) that the volume waits for `force`.

**How it showed.** All machines lost power 1 s after ten FUA writes. One target then read their blocks as zeros for 10 s, and the other did the same or had a copy from before those writes.
The ten blocks read as older data, `status` said `redundant`, and `check` passed. With a power cut 3 s or 12 s after the writes, nothing was lost.

**Cause.** The monitors' floor lags by up to 5 s, and the zeros hide the commit marks. The reader took all zeros for a torn write, and the start checkpoint made that end permanent.

**Fix.** One batch is in flight at a time, and a torn write leaves the old or the new bytes in each sector. The reader now recognizes zeros that are neither:

| Zeros instead of | Why no torn write leaves them |
|---|---|
| The end marker that the checkpoint names, or that of a batch with a known position | The marker was durable, and only a header or another marker replaces it |
| The last batch's end marker or first data block, on a parity of the previous write | The reader computes that parity. It is zero for some data, and then proves nothing |
| An end marker, while a segment with zeros for headers holds a later header or marker | A batch starts only after its predecessor is durable. Eight such segments are searched, because all unused ones look so |

A batch without data now writes a data parity too, so the second row covers the commit marks that end an idle log. Bit 61 of the sequence numbers tells such logs from older ones.

The store then stays closed and unchanged, and is read again, as with read errors. Exact positions or a serving peer end the wait. So does, after 5 s, an in-sync peer with a further record of the group.

**Cost.** 4 KiB more in the write of a batch without data, and up to 32 MiB of reads for each group at a start with zeros for an end marker. If only an end marker is zero for good, both targets reboot, and the
peer's log is no longer, the volume now waits for the operator: these are the bytes of the tester's case with the old copy. Moving that store aside, or `force`, then lost nothing.

**What remains, and why.**

1. The zeros begin where the disk may have had zeros before, as in most of a busy log. In the expected failure, each damaged store differs from its content before the ten writes in two blocks: the header and the data of the
   first write. A power cut that tears the marker off that write, before any acknowledgement, leaves the same bytes on both targets and the same floor. That ordinary case must start by itself, so no rule of recovery
   can wait here. This also rules out an earlier sketch, never run, that waited whenever a torn log had no longer peer.
2. The peer has some of the hidden records. The disks are then those of an earlier power cut with zeros on one target and a current peer. Waiting is possible here, but one faulty disk would then always need an operator;
   `test_flipped_bit_in_the_last_header_loses_nothing_with_an_old_peer` requires that start.

Only a third disk that knows the position can tell these cases apart:

| Option | Result |
|---|---|
| Save the floor every 500 ms | Tried, not applied. Under saved writes, its longest interval fell from 5.04 s to 0.62 s, and the views in 16 s rose from 3 to 31. Seeds 1 to 300, `simulation_test` and 60 cluster tests passed. `FloorFollowsTheCommittedPositionPeriodically` asserts the old interval. `MetadataResync.AStagedBlockIsNotLost` (the pair did not become healthy) and `JoinerSpace.IsNotCalledFullWhileAnotherShardStillHasDiscardedBlocks` failed; see below. With the power cut 1 s after the writes, the expected failure lost data in 0 of 8 runs, against 8 of 8. With the power cut at once, it still did in 8 of 8 |
| An exact floor with two copies | Tried, not applied. With the power cut at once, 0 of 8 runs lost data, and seeds 1 to 100 passed. But 14 unit tests failed, among them `HandOver.EndsWhileTheMonitorsCannotCommit` and ten of `LateExclusion`, which were not diagnosed. Every saved write waits for the monitors, and stops without them. With one copy that [raised the median](../exact-floor.md#where-the-position-is-kept) from 1.4 to 3.3 ms |

The two unit tests that failed with 500 ms depend on their seed, with either interval:

| Test | Failures in 60 seeds, with 5 s and 500 ms | Cause |
|---|---|---|
| `AStagedBlockIsNotLost` | 4, 7 | The test corrupts the source's block as soon as the joiner has it. If the slow link then times out before a cursor has passed that extent, the source must read the block again, and waits for it as documented |
| `IsNotCalledFull...` | 10, 7 | The other shard can free its space before the first copy arrives. The resync succeeds, but without the refusal that the test requires |

**Tests.** Both cases of `test_saved_writes_survive_zeros_at_the_end_of_the_log` and the six `EndMarkerTest.Zeros*` fail without the fix. `EndMarkerTest.*NeedNoPeer`, `*NeedsNoPeer` and
`test_lasting_zeros_on_one_target_need_no_operator` cover the other side. `test_saved_writes_survive_zeros_that_a_torn_write_can_leave` is the expected failure.

`LogEndFault.SalvagedLogServesOnlyAfterAnOverride` meant to keep the newest end marker, but chose it by its offset. In the changed trace of seed 1, the log continues in a lower segment, so the test erased that marker too and
left the bytes of a torn batch. It now sorts by sequence number.

**Review of the 500 ms floor (model-labelled): not applied.** The policy's test is as strict. `IsNotCalledFull...` checks five seeds and still requires a refusal. `AStagedBlockIsNotLost` keeps its assertions, but reads later in the resync.
The tests of zeroed and damaged log ends passed with 0.7 to 0.8 s before or after each write, as far as their results were read. Three tests failed under overload, none for a cause that was traced to the interval.
But the change alters every simulated trace, and the 1,000 seeds and the fault suite were not completed with it.

One of those failures was a race of `cut_power_after_saved_writes`: the peer's old copy had a longer log than the other store, probably from a write between the two reads. It now copies the stores while they are idle. No second model has checked that.

A second model checked the removal of that race: it changes only the set-up of the test, and no assertion.

## Closed in 0.3.0

The impossibility above assumed that a disk may have had zeros before. The log now has none, and no unproven peer justifies a cut; see [store-zeros](../store-zeros.md).
`test_saved_writes_survive_zeros_at_the_end_of_the_log` replaces the expected failure.
