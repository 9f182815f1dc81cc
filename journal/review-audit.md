# Second reading of the changes before the final audit

All verdicts are model-labelled, by a reader who wrote none of the changes after 472a623. The aim was a
lost saved write, a stale read, a split brain, a livelock or an unbounded queue. None was found; one
fault of space accounting was.

## Finding

**A new primary dropped its inherited quota (I18).** `Primary::on_view` withdraws a request when the
peer is excluded and no target is in sync for every shard. A peer that had not answered the new primary
yet counted as a quota of zero, so the space behind unreclaimed credit was released. It needs a
hand-over during another shard's resync, and the peer's death before its first acknowledgement. Only an
outstanding request is withdrawn now. `Quota.SurvivesAnExclusionBeforeThePeerAnswersANewPrimary` saw a
quota of 0 instead of 128.

## Changes without a finding

| Change | Suspicion, and why it was wrong |
|---|---|
| Reclaim by region, f977dc3 | A batch exceeds a frame: it has about 1 MiB of 32. A dropped host's iterator dangles: its set of regions never changes again. |
| Standby streams, 50aef3f | Streams of dead hosts accumulate: TCP keepalive closes them. A waiting Hello is of an old epoch: the service checks it like any other. |
| Rewind of a resync, bbb8f8b and e6a7f1e | It stays suspended: a rewind needs a backlog, so another acknowledgement follows. A dropped tombstone hides a discard: `has_lost_base()` sees it. |
| Pacing, 384f126 | The copy starves or is unbounded: the window is 64 KiB to 32 MiB, and each acknowledgement reopens it. |
| Withheld writes, 8d5ccf5 | A host's list disappears with the host: a fence needs a commit, and a clean stop waits for its requests. |
| Monitor generations, dd3fabe | A majority is counted elsewhere: in the monitors all go through `find_status()`, in members through `MonitorAnswers`. |
| Target generations and `min_copies`, 90419e3 | The old machine's acknowledgement commits a record: then the new one cannot resume the log, and is excluded. |
| Sliced compaction, 30addd8 | A checkpoint between two slices frees the victim or the destination: both are referenced throughout. A block dies between two slices: each relocation checks it again. |
| Kernel timer, b2de192 | A timer is missed: every sleep arms it, and every other path reads the clock. |
| Metadata admission, the joiner's quota, growth, `repair_superblock` | The repair writes to another node's store: the identity check precedes it. |
| TLS identity, 6c121d4 | Two nodes accept one identity: only their common `listen_address`, which no node dials as a peer's address. |
| Read barrier, 07f9c93 | A takeover that overlaps a barrier keeps its permission: it compares the revocation's revision after its probe. Reads before the last change of the policy are not checked; the manual now says so. |

## Paths that no random run reaches

The simulator never rewound a resync in 1,500 seeds, and its compaction slices are rarely interrupted.
A temporary build rewound at one acknowledgement in eight, used slices of one or two blocks, and slept
2 ms after one slice in 16.

| Run of that build | Result |
|---|---|
| 2,000 simulator seeds, with 1,150 rewinds and 140,212 compaction passes | No failure |
| 600 seeds of the replication test, 1,200 of the store's model test | No failure |
| Without e6a7f1e, 1,000 simulator seeds | One had unequal replicas |
| Without the reference to the victim, or to the destination: `store_test` and 500 simulator seeds | **No failure.** No test covers these two references; they were checked by reading |

## Changes to tests

| Change | Verdict |
|---|---|
| Six data shards in two cluster tests | As strict: the exact list of shards, and an exact size instead of its first digit. |
| Six data shards in the simulator's plan | As strict. Two shards fall from a half of the seeds to a quarter. All 15 mutations are caught, the slowest at seed 856. |
| The two removed tests of monitor moves | Their rules are gone. `ReplacementTest` has the same partition and two more, and requires that no view commits. |
| No "still in sync" refusal, no wait of 2 s | Both asserted the removed mechanism. The target replacement tests and the simulator's spare machines check the outcome instead. |
| The mutation of a monitor's recovery | The same removed rule. |
| A raise of `min_copies` was tried once | Less strict: 1,193 of 1,496 changes committed. With retries for 10 s, 1,480 of 1,484 do. |
| No excuse for two full stores; every monitor moves | Stricter. |
| `AddressesCanBeOverridden` | As strict. The listener now has the address that the client dials, and the old case is a test of the refusal. |
| The side of a partition without the majority may be fenced | Exactly the promise. |
| Fences after a move | Too lenient: every fence until the next recovery was excused. Now only from a partition or a cut of all hosts on. |
| A reopen after a lost lock is a new session; a fence before a reconnect is ignored | As strict as P7: in both cases all earlier writes must be saved. |
| Stalls of a proxy | Too lenient: one of 0.25 s excused any fence. They must now exceed 0.5 s in total. That is still below `fence_timeout`, since shorter stalls are not recorded, so a run that prints such fences says nothing about false ones. |
