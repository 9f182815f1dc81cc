# Review of the late protocol changes (model-labelled)

A model that wrote none of the code read the changes from 9cab14c9 on against the guarantees, and checked the changed tests.

## Found

**A deferred join could end a live epoch without a fence.** During its crash drain, a host sent `is_leaving` in order to get views but no epoch, and
cleared it afterwards (d323d1ee). The leader's rule for a process that leaves during its join relies on that flag being final. A monitor that had
missed the later heartbeats, and then became the leader, marked the host's new epoch as `stopped`. That skips the fence records, the journal's replay and the
wait for the lease, while the host runs (I1, I2). It needs only one cut link and an election.

The heartbeat now has `is_join_deferred`, which only keeps the process from being a joiner, so an old value does no harm.
`MemberTest.HeartbeatFromBeforeADeferredJoinIsNoRequestToLeave` failed without the fix for each of three leaders, once with a lease under the ended epoch.
600 random seeds had not found it. No release has the bug.

**K55 was not fixed.** Its expected failure had been replaced by a looser test, and its row by a limit among the guarantees. The old scenario still fenced
in 20 of 20 runs, with ten clusters on four cores, and is an expected failure again. Three of those fences came only after `stall_timeout`, so it now
observes for 100 s instead of 25 s.

## Read without a finding

| Change | Suspicion | Why it does not hold |
|---|---|---|
| `is_extent_empty` | A write is uncommitted at the grant | It then has a lock, which ends only after its commit or a committed fence, or its blocks are withheld from the grant |
| | A joiner gets the new stamp of an extent but keeps its old blocks, since no zeroing record follows | The resync sends all discards before any stamp. The stamp never waited for that record |
| An export's reused digest | The lock is lost and regained, or the host itself writes directly | Each release raises `last_change`, also of a forgotten extent, and a direct write recalls its own host's lock |
| First writes during parsing | The hole is mapped in a snapshot's layer or during a move | `is_direct_` is false in both cases |
| Cancelled and optional requests | An extent is freed after a cancelled zeroing, or a waiter takes the data of another's grant | The cancellation is final and checked after the zeroing; carried data is matched by request id |
| Split reads | The parts are of different instants | One pin covers all of them |
| A blocked primary's floor | An earlier epoch's higher floor covers new records | The answer is capped at the requested position |
| The joiner's queue | A suspension skips records | It rewinds the cursor, as a stall did before |
| Settlement, `pair retire` | The only copy is deleted, or a pair with an unsettled entry is retired | After a rollback of the source the copy is kept; the filter's count includes such entries |
| Changes of the monitors | A copy of a monitor's disk votes at another address | Without the marker it takes a new generation, which is admitted only at an expected address |
| Checkpoints in steps | A map block precedes its journal record | It takes the same path as a transaction's write in place |

This was reading, and 700 new simulator seeds. Of the first 600, all skipped a zeroing, 127 recovered after a rollback, 104 abandoned a lock wait,
73 refused an optional request, and 2 split a read. None reused a digest, suspended a resync, saved a tail's floor or moved a disk: only their own tests cover those.

On real processes, three hosts wrote a counter to five extents of a shared disk in a fixed order, in bursts, while it was exported for 88 s.
All 770 exports that succeeded were of one instant, and 438 failed because the disk had changed. The last 136 reused 12,365 digests.
