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

## Changes after 4361cb4: replication, membership, store, locks and runtime

These verdicts are model-labelled too, by another reader who wrote none of the changes. No lost write,
wrong answer or false fence was found. One change had made a shard wait for ever.

### Finding

**A link that delivered only keepalives was never excluded** (a8bc348). The writes of another shard in the
backup's log counted as progress, although the backup had received no record.
`Overload.LinkThatDeliversNoRecordWithinTheTimeoutEndsInAnExclusion` saw no commit and no exclusion in
120 s. [bugs/replication.md](bugs/replication.md) has the fix.

### Is a failed target still excluded?

The times follow from the code and the default settings. They were not measured for this reading.

| Failure | Detected by | After |
|---|---|---|
| The process exits | A refused reconnect, and the monitors' connections | At once; unchanged |
| It is paused or cut off | The peer and the monitors; this rule precedes the wait for a single link | 0.7 s; unchanged |
| The targets lose only each other, in one direction or both | Every shard requests a change, so no link counts as working | 0.7 to 1 s; unchanged |
| A backup's disk stalls | Its acknowledgements, also during a backlog | 1 s |
| A primary's disk stalls | Now only the monitors, from its heartbeats | 0.7 s; unchanged |
| One data thread is stuck | The other threads' links work, so only the end of its heartbeats | **1.8 s instead of 1 s** |
| One connection is silent | The monitors' longer timeout | 7 s, by design |
| A connection answers but delivers no record | The primary | 7 s; never before the fix |

### Changes without a finding

| Change | Suspicion, and why it was wrong |
|---|---|
| Retained quotas, da07dbc | A reservation is never released: an exclusion ends `may_inherit_quota()`, and the next update releases it. A new session's empty answer releases one early: its sequence is zero. The destructor uses freed links: members outlive its body. |
| An inherited quota below the live blocks, da07dbc | Free space underflows: `get_free_blocks()` saturates, and both services request what is used after the reclaim. |
| `out_of_sync`, b2d53be | A reader sees neither set: both are sequentially consistent, and are written and read in opposite orders. A write waits for ever after the set empties: each tick serves the waiters. A backup's acknowledgement still reports `unrestored` alone, which is the limit in docs/replication.md. |
| The saved floor, a4e59cd | It exceeds a current disk: every witness reports only what was durable on all in-sync targets. It delays a failover: it moves only while no backup can be promoted, and a report that is behind it is replaced within a heartbeat. It defeats an override: positions before `override_epoch` are ignored, and the override lowers it. |
| No wait for a stale peer, a4e59cd | The requester is an old copy too: it must still reach the floor and every witness, the stale peer among them, as when that peer was behind. |
| A second process, b7034a3 | A relayed or delayed heartbeat displaces a running target: relayed ones pass the same check, and only the machine that the view names can displace another. A restart waits for 1 s: not after a closed connection. |
| Outage timers, c5d30c7 | Every tick counts as a pause, so nobody is fenced: the tick does not depend on the settings, and is far below 300 ms. |
| A pending hand-over is an outage, f7c52d7 | Repeated hand-overs keep a silent host: the monitors refuse each one in their next view, and the primary then resumes. |
| Release without a callback, ff36657 | It crosses a widened grant, and the host keeps a right that the master has dropped: a grant names only the added rights and a release only the removed ones, so the order does not matter. |
| Deferred checkpoint changes, 277e7a3 | A change is applied with a later change floor, or after a snapshot or a clear: it carries its floor, and both apply the pending changes first. The reference to the index dangles: the contents are in a deque. |
| Input budget, dc7c2f2 | Incomplete requests exhaust it and stop all input: only paused streams stop, and they receive again when they resume. |
| `race_tasks`, `SliceAwaiter`, `HugePageSupply` | A callback uses a destroyed scope, timer or page: the callback runs outside its task, the pacer outlives the task, and a page is handed out only after the thread has left it. |

### Changes to tests

| Change | Verdict |
|---|---|
| `CreditOfAPausedHostDelaysNoWriteBeforeTheLastExtent`, 40fdf10 | Too lenient: a write in the last extent could take any time, also until the paused host was fenced. It is now limited to 150 ms, the two ticks that it may wait plus the earlier 50 ms. |
| The setup of `DirtyOverwritesDoNotMakeAWriteFail` | As strict. Its precondition and assertions are the same, and it fails without the write-back on a recall. |
| `MonitorThatMissedTheChangeFollowsTheMovedLeader` waits 2 s instead of 0.2 s | A longer limit, but the old one was shorter than the interval of the announcements. It fails without them. |
| Epochs are read after the fail-backs, 11a6ae0 | As strict: the same equality spans every second process. |
| The preparation counts toward `baseline_stall_ms`, 257bf07 | As strict: no check reads that figure, and `unrelated_stall_ms` and its target are unchanged. |
| `UnprovenPrimaryWaitsForEveryActiveHost` | Stricter: the same three witnesses, and the refusal must outlast their restart. It no longer checks the witness's name in the message. |
| `request_change()` reports silence on both shards | As strict for a silent peer. A single silent link is a changed rule, and has its own two tests. |
| The single-writer checkers include clients of one host | They follow the changed promise: they demand the takeover there, and excuse only the errors that it causes. |
| Scenario `primary-ahead` sets `host.flood_window`; a third of the guest's migrations stay on their host | As strict: the scenario still asserts its precondition, and the guest still changes hosts. |
| The four quota tests have moved; the mutation of the takeover's probe | Unchanged; the mutation removes the call that replaced the probe. |
| The test of recalled blocks became `RecallBacklog`, eb846ce | As strict: the same limit, deadline and contents. |

### Sanitizers

At 024e4bf nothing was reported. AddressSanitizer ran the unit tests of replication, membership, store, shard,
lock and runtime, 50 simulator seeds and the 27 small cluster tests. ThreadSanitizer ran the runtime's tests and
those cluster tests.

## Changes after 4361cb4: volume, disks, NBD and client input

These verdicts are model-labelled, by a reader who wrote none of the changes up to af4f079. No lost write,
wrong answer, deadlock or use after free was found. One change had starved flushes.

### Finding

**A backlog of recalled blocks stopped every flush on its shard** (d4c8cb8). At each commit the queued
recalls refilled the fourth window, and a flush needs fewer than three in flight. A one-block flush of
another disk therefore waited for all recalls, also for later ones, as
`RecallBacklog.DoesNotDelayTheEarlierFlushOfAnotherDisk` showed.

| Option | Verdict, by reading |
|---|---|
| Serve the flushes before the recalls | A small commit still leaves more than three windows in flight |
| Count no recalled block against a flush | Up to seven windows in flight instead of four |
| Count none against the first, shared window (eb846ce) | Chosen: up to five windows, and no change without recalls. Its effect on times and memory was not measured |

### Changes without a finding

| Change | Suspicion, and why it was wrong |
|---|---|
| Queued recalls, d4c8cb8 | A lock is released before they commit (I9): each attempt finds them dirty again. They are stranded: the queue is non-empty only behind a write in flight, which a failover resends. A flush, a zero or a destroyed group unlinks them like any dirty block. `RecallBacklog` now tests all of these but the zero. |
| The flood window, 435c31d; `expire_dirty_blocks`, 1e6d99c | A batch limit of zero stops a sender: it is zero only while that sender has a write in flight. |
| Early write-back, 2b292af | Its flush outlives the handle or the group: the callback captures nothing, and is destroyed with the group. |
| Voluntary releases, ff36657 and a39c27e | They skip I9 or I19: they take the path of a callback, so pins, the journal and the commit come first. The timer uses a closed volume: the epoch's end destroys both in one call. Hedged searches deadlock: none waits while it holds a bitmap. |
| `set_lock_memory`, d4c8cb8 | It evicts a block in use: it runs only after a grant is handled and from timers, and evicts no pinned block. A read whose block was evicted before its grant fetches it separately. |
| Input budget and NBD reserve, dc7c2f2 | A connection waits for memory that only others free: with no usage it always proceeds, its own operations and output wake it, and a waiting lock is not charged. |
| Single-writer within a host, 705b36d | A takeover waits for its own request: that wait is no operation. Two connections of a process, or an import, supersede themselves: they have one open number. |
| `disk release`, 90796fc | The client continues after another host's open (I6, P7): it is suspended with an open count that was read before the close, as at a clean stop. |

### The single-writer checkers, 705b36d

They are as strict for clients on different hosts, and now demand the same within a host. The two excuses
for errors also cover clients of one host, which the new promise requires: both still need another
client's write. The removed test asserted the old rule.

| Temporary mutation | Caught by |
|---|---|
| A takeover does not drain its own host | Seeds 6, 114 and 123, and `TakeoverScenario` |
| A client of the same host is not superseded | Seeds 3, 6 and 8 |
| `disk release` forgets the client, or ignores its reconnect | One `StaleClientTest` each. No random run uses the command |
| Queued recalls are never sent | `shard_test` does not terminate |
| A voluntary release ignores an outstanding request | **Nothing**, in 400 seeds and the unit tests. `Coherence.AVoluntaryReleaseWaitsForAnUpgradeAndForTheCommit` now fails |
| The end of an epoch does not discard queued recalls | **Nothing**; no test was added |

With AddressSanitizer, `volume_test`, `disk_test`, `nbd_test` and 100 seeds passed at af4f079, and
`shard_test` and 100 further seeds after the fix. Recalls were queued in 21 of 400 seeds and the flood
window applied in 2, so the random runs say little about the latter.
