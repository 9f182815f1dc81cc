# K76: Tests and checkers were weakened after failures

Found by a model that read the history of the tests.

| Test | Weakness | Now |
|---|---|---|
| The fault suite's data | Random cells have different CRC32Cs, so K1 and K2 could not show | Each cell ends with its own CRC32C, which gives all blocks the same one |
| `run-long`, `test_long_run` | The peer repaired damage that no fault had injected, and nobody noticed | Any repair or failed repair in a node's log fails the run. `test_repair_is_noticed_after_a_restart` shows that |
| The simulator's fence checker | Any pause or cut of a host excused its fence | Pauses and cuts of that host must cover 1 s of the 2.5 s before the leader proposed the fence. The commit can be seconds later, which had defeated an earlier rule. A crash excuses no later epoch that has served a client |
| The fault suite's fence checker | A starved proxy or any fault of the host excuses a fence, and no proxy drops a packet | In the long run, pauses and cuts of the host excuse a fence only if they last over 0.5 s and end at most 5 s before it. A starved proxy still counts, because it is a real cut, and the other scenarios still name the hosts that may be fenced at any time. `tests/known_bugs/packet_filter.py` drops real packets, in tests that excuse no fence |
| The simulator's checks after a rollback | Required no data if a full store had cleared a shard, which hid K21 | The excuse is gone |
| `run-long` | Opened a disk on every host after `force`, which avoided K66 | It does not |
| `OracleService` | Read nothing below `min_copies` | It reads and checks the extents without an uncommitted change |
| `OldDiskWithNewerLog` | Ran only the power loss that drops every write | `OldDiskAndPowerLoss` runs the recovery with kept and torn writes |
| `test_flood_reports_the_neighbours_separately` | Repeated itself until the flood had any throughput | Runs once. A phase lasts 5 s instead of 1 s, because a disk that stalled for 1 s had caused the failure |
| `StoreTest.ReadErrorsDoNotShortenTheLog` | Always knew the log's position | Also runs without it; see [K77](K77-log-cut-at-start.md) |
| The simulator's copy of a target's disk | Paused the target first | Copies the running target. A simulated copy is of one instant, so it cannot show what remains of K33 |
| The simulated operator | Knew the floor's epoch at the time of a fault | Puts a disk back only if `status` calls the present one stale or an old copy |
| Two quota tests with a paused thread and a late view | Deleted | Restored. Their setups work. They asserted a freeze that quotas in the log no longer need, and now assert what it was for: the thread or primary with the older view cannot obtain the space of an excluded replica |
| Repeated resets in the simulator | Not kept | Resets of some or all hosts' sessions every 15 to 500 ms, which excuse no fence. No link is slowed on purpose, because that is the open K55 |

## Failures of the stricter runs

| Seed | Cause | Change |
|---|---|---|
| 316 | [K260](K260-stale-file-blocks-cold-start.md) | The system |
| 87 | Both targets failed half of their reads, and four attempts on one block failed. `EIO` is the specified answer, but the checker knew no such cause | It accepts the failure of a request that reads, during that fault only |
| 432 | Old disks of all monitors, which no log could expose, had served one shard. The others had waited since the previous fault (a torn batch and the peer's old disk), which an outdated status had ended. The operator put back the monitors' former disks, which were then the old ones | It forces the target that `status` names |
| 1002 of `old-disks` | A stale sole copy keeps every shard of a cold start waiting, which is a recorded cost of K141. The operator forced the peer only if the other shards served | It also does so if none serves |
| 5490 | An old copy with a torn end is read for 5 s (K77), and the operator restarted that target at another address every 3.6 s | It allows more time at each further address |
| 2728 of `overrides` | A cold start puts a moved monitor's address into the view without a new version (K151), so two views had one version. Each update carries all addresses, so nothing diverges | The observer accepts that one difference |

## Review of the changes since 3321fdc

Model-labelled, by a model that wrote none of those changes. No seed changed.

| File | Verdict |
|---|---|
| `history.py`, `long_run.py`, `test_long_run.py`, `cells.cpp` | Stricter |
| `proxy.py`, `nbd_client.cpp`, `checkers.h`, `history.h` | As strict |
| `load.py` | As strict. The clients' name keeps their writes cached, and they still migrate. It also caused [K575](K575-checker-rejects-a-correct-refusal.md) |
| `observer.py` | The old test was wrong: it counted each epoch that a cold start skips as a fence. A fence between two cold starts that no poll saw is not recorded |
| `long_run_faults.py`, `session_checker.py` | Stricter, except that a silence excused a fence for 5 s even after the cluster had recovered. **Restored**; 12 of 12 runs of the episodes pass |
| `checkers.cpp` | Stricter for fences, except that a silence could end 1.5 s instead of 1 s before the epoch. **Restored.** Errors are excused only during a new fault |
| `old_disk_faults.cpp` | Looser: the operator put a disk back on the words of `status` alone, which would also end a needless wait. **Restored:** it must be the only in-sync copy, and below the floor. A closed store and a cold start are exempt from the floor, because the first has no position, and in the second the view's floor lags (seed 1950). The override of a torn batch is K23's cost, and may lose no saved write |
| `disk_faults.cpp` | Two more faults. One takes 30% of the episodes of `corrupt_disk`, so bit flips are that much rarer |
| `membership_observer.cpp` | The old test was wrong (seed 2728). Only a monitor's address may differ, but also outside a cold start |
| `network_faults.cpp`, `node_faults.cpp` | Stricter. K332's excuse concerns only a new fault, and for K331 the old test was wrong |
| `operator_actions.cpp` | More time from the second address on. The old test was wrong, because its kills never ended. Seeds 1 to 1,000 pass with either timing |
| `operator_override.cpp` | It forces in more states, each a recorded cost of K23, K77 or K141. No override may lower a floor or lose a saved write. It assumes a cold start if no shard serves, so it would excuse a lost sole copy that blocks the other shards without one |

A second model has read the three restorations (model-labelled), and kept them:

- `session_checker.py` ends an excuse at the recovery, as 3321fdc did. A fence's interval starts 0.5 s before the last poll that saw the host active, so one that is pending at the recovery stays excused.
- `checkers.cpp` has the margin of 3321fdc again, and `old_disk_faults.cpp` only narrows the operator's action. Both use simulated time, so a busy machine cannot change their result. They were not run with further seeds.
