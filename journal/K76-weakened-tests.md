# K76: Tests and checkers were weakened after failures

Found by a model that read the history of the tests.

| Test | Weakness | Now |
|---|---|---|
| The fault suite's data | Random cells have different CRC32Cs, so K1 and K2 could not show | Each cell ends with its own CRC32C, which gives all blocks the same one |
| `run-long`, `test_long_run` | The peer repaired damage that no fault had injected, and nobody noticed | Any repair or failed repair in a node's log fails the run. `test_repair_is_noticed_after_a_restart` shows that |
| The simulator's fence checker | Any pause or cut of a host excused its fence | One of up to 500 ms does not. Seeds 1 to 1,000 pass. A longer one still excuses a fence at any later time of that epoch |
| The fault suite's fence checker | A starved proxy or any fault of the host excuses a fence, and no proxy drops a packet | The checker is unchanged, because a starved proxy is a real cut. `tests/known_bugs/packet_filter.py` drops real packets, in tests that excuse no fence |
| The simulator's checks after a rollback | Required no data if a full store had cleared a shard, which hid K21 | The excuse is gone |
| `run-long` | Opened a disk on every host after `force`, which avoided K66 | It does not |
| `OracleService` | Read nothing below `min_copies` | It reads and checks the extents without an uncommitted change |
| `OldDiskWithNewerLog` | Ran only the power loss that drops every write | `OldDiskAndPowerLoss` runs the recovery with kept and torn writes |
| `test_flood_reports_the_neighbours_separately` | Repeated itself until the flood had any throughput | Runs once. A phase lasts 5 s instead of 1 s, because a disk that stalled for 1 s had caused the failure |
| `StoreTest.ReadErrorsDoNotShortenTheLog` | Always knew the log's position | Also runs without it; see [K77](K77-log-cut-at-start.md) |

## Not restored

- The simulator still pauses a target before it copies its disk. Without that it finds the torn block of K33, which is open.
- The simulated operator still knows the floor's epoch at the time of a fault.
- The quota test with a paused thread, put back as it was, fails in its setup: the shard that it examines gets no primary. That was not traced.
- The simulator has no fault of repeated resets. On real processes an expected failure of K55 shows the blocked waiter, and sometimes the fence of the slow host.
