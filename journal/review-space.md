# Second reading of late fixes, and an audit of crash consistency

All verdicts are model-labelled, by a reader who wrote none of the changes.

## Fixes

| Change | Verdict |
|---|---|
| Probe answers (I7), 01ac7d7 | Right and complete. The session number changes with each connection, an answer of an ended session is dropped, and the primary repeats its open probes at the reclaim. The probe is the only message whose number a primary chooses and a host returns later. Its test fails without the fix. |
| Arbitration of a target that has just died, 01ac7d7 | Right, but incomplete: it covered only a peer without a request. A target that asked for an exclusion and then died still won. The rule now applies to whichever target would be kept (`PolicyTest.RequesterThatHasFallenSilentDoesNotWinTheArbitration`). A target that dies within 1.5 heartbeats before the decision can still win, as can one that dies after it. |
| I18, no growth until all quotas are restored, c7cdccf | Incomplete. The quota still followed the used space, which counts some writes twice, and the excess was granted again. Fixed; see space-limits.md. One gap is left: a request that is sent between a peer's death and its first new acknowledgement can be granted by the restarted peer before its other shards have restored their quotas. It matters only if the primary's own target is out of sync for those shards, and is limited to that one request. |
| I18, no free space during recovery, c7cdccf | Right and complete: credit and direct writes both take space through `get_free_blocks()`. |
| I18, reclaim of admitted metadata blocks, c7cdccf | Right: a block stays pinned, and so is reclaimed, until its first write commits. But the admission itself did not wait for the quota. Fixed; see space-limits.md. |
| Hand-over, a4e7834 | Right. Pausing longer is always safe, and the pause ends with the monitors' next revision or after `target_timeout`. That timeout runs from the start of the hand-over, not from the request, so a slow drain shortens it; the cost is a resync. Its test fails without the fix. |

## Changes to tests

| Change | Verdict |
|---|---|
| Simultaneous kill, ec84132 | As strict. No check, limit or workload changed, and the test gets the precondition that it names. It no longer produces the accidental takeover between two signals, which the simulator's concurrent kills cover. |
| The wait that accepts two full sole copies, e3f0c57 | Less strict: it ended a run's faults early, and accepted a cluster that could not regain redundancy. The system is fixed, and the excuse is removed there and from the recovery phase. |
| Fewer seeds below 8 cores, 34bf981 | Unchanged from 8 cores on. Below that it is less strict in proportion: 250 of 1,000 seeds on 2 cores, and 12 of 50 under AddressSanitizer. It answered no failure, keeps the first seeds, and docs/testing.md states it. Accepted. |

## Crash consistency

The aim was a saved write that is lost, or an old one that returns. The suspicions about growth and
the superblock were real (space-limits.md). The following were not, for the reason given.

### Store (I17)

| Suspicion | Why it is safe |
|---|---|
| A segment is reused while the durable checkpoint or its log needs it | It is freed only if it was closed and unreferenced when a checkpoint began, and only after both copies of that root are durable. |
| The checkpoint of a restart overwrites what a second recovery needs | Recovery claims the segments of the old checkpoint and of each replayed batch, in all groups, before any group writes. |
| A torn batch, or a stale one in a recycled segment, is replayed later | Each start skips 2^32 sequence numbers, and writes no batch until that is in both roots. |
| A truncation that only the checkpoint reflects lets the removed records return | They lie before the checkpoint's log position. Later ones follow a gap in the LSNs and are ignored. |
| A commit mark makes a truncated record permanent | Marks are taken from the committed state when the batch is written, and apply before its entries. |
| Compaction moves an old version over a new one | A move applies only if the block still has that location and checksum, and the victim is referenced while it is read. |
| Trimming the checkpoint stream drops a discard | A dropped tombstone is written as an empty snapshot, and the stream begins only where the current sweep has passed. |

Damage to both header copies of the newest segment shortens the log without an error. The store then
looks like an old disk, which the proofs of I16 detect.

### Journal (I19, I20)

| Suspicion | Why it is safe |
|---|---|
| Write-back sends a block in the middle of a transaction | Dirtying a block only starts a timer, and a transaction does not suspend. |
| A block is written in place before its record | The same function first sends every dirty journal block, on the same ordered connection. |
| A ring slot is overwritten before the new replay position is stored | The overwriting block carries that position in its own header. |
| A later journal block commits before an earlier one is full | Replay stops at the partial block, and neither that record nor a block that it changes has been acknowledged. |
| A replay overwrites another host's newer block | The fenced host keeps its locks until the replay is committed, and a block that it released has a higher version. |
| A failover splits a replay | The next primary repeats it, and skips the deltas that are applied. |
| An earlier epoch's or a larger ring's blocks are replayed | Each block names its host and epoch. |
