# Contradictions in the manual of release 0.3.0

## Problem

A model's list of the promises found 14 pairs of statements that disagreed, and promises that a shortening of the manual had dropped. The aim was to keep the stronger statement, and to fix the system.

## Results

| Stronger statement | Against it | Result |
|---|---|---|
| Overload and packet loss fence nobody | K55, K730 | Narrowed, and open |
| `host fence` returns once every pair has fenced | A pair that is down records it later | Text corrected |
| Overwrites succeed on a full store | Not under a snapshot | Text corrected |
| A paused host's VMs must be restarted | Those without a loss resume | Outdated text corrected |
| Locks are granted in order of arrival | A failover reorders the waiters | Open as K1710; it needs a new wire version |
| No write of a holder lands after the next grant | Running writes to another disk | Fixed, except for K1121, K1646 and K1647 |
| A misbehaving client harms no other | K51, K287 | Open, with K1644 |
| A node with a foreign drive catches up or waits | Such a target exits | Text corrected, **not the system.** The exit destroys nothing, and names the cause |
| No pair can be formatted again | `pair reset` | Outdated text corrected |
| Disks keep their policy in an upgrade from 0.1.0 | Only in 0.2.0 | Outdated text corrected |
| Clients keep working during a restart | K420 | Open. The libvirt hook resumes the guest |
| A ten times slower drive is excluded in 3 s | K831, K1238 | Open |
| The exit status is 0, 1 or 2 | `lock`, `compare-and-write` | Text corrected |
| A full store resyncs | K570 | Open |

## Restored promises

| Promise | Test |
|---|---|
| A stuck data thread stalls I/O for up to 2 s | `FailoverStall.StuckDataThreadAddsOneLeaseTimeout` |
| A silent connection ends in an exclusion after 7 s | `PolicyTest.OneSilentLinkBetweenTargetsThatHearEachOtherHasALongerTimeout` |
| A drain delays no write by 100 ms | `Operations.DrainAndPowerLossDelayNoWriteBy100Milliseconds` |
| A resync copies at most twice the changes | `Resync.CopiesAtMostTwiceWhatChanged` |
| An export has mode 0600 | `test_exported_file_is_private` |
| A stuck node answers a scrape with 503 | `test_stuck_event_loop_gives_status_503` |
| Incomplete TLS handshakes are limited in time and number | `NetworkTest.IncompleteHandshakesTimeOut`, `PendingHandshakesAreBoundedAndHarmNoValidClient` |

The first four are tested only in the simulator. The wording of the two dropped rules for handshakes was not found, so the last row states what the code does.
