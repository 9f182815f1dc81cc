# K926: Recent copies of both stores revert saved writes without an error

Reproduced by a model tester. It is open. The attempts also concern [K23](K23-damaged-last-batch.md).

**Symptom.** After a power cut, both stores return as copies from up to 5 s before. The pair serves, and the writes of those seconds read as older data.

**Cause.** With two targets in sync, only they record a commit, and the monitors' floor follows every 5 s. The copies equal the stores of a power cut at that earlier time.
So a fix needs a third drive that syncs after the data is durable, and before the reply. A record that is written in parallel with the data would be ahead of the logs after each ordinary power cut under load.

**Attempts.** Two builds kept the [exact floor](../exact-floor.md) with two targets in sync. One client made 1,500 FUA writes of 4 KiB in turn, with all nodes on one drive of a machine with a load above 100. The builds alternated.

| Floor | p50, ms | Monitors' synced blocks for each write | Monitors' processor time for each write, ms | A write while two monitors pause for 300 ms, ms | The tester's script |
|---|---|---|---|---|---|
| Every 5 s, as now | 1.05, 1.43, 2.24 | 0.00 to 0.01 | 0.03 to 0.17 | 2, 3, 2 | Fails |
| Exact | 2.03, 2.36, 3.04 | 3.0 | 0.35 to 0.46 | 325, 307, 318 | Passes 3 of 3 |
| Sent at each commit, but not awaited | 1.51, 1.95, 1.86 | 2.9 to 3.0 | 0.26 to 0.32 | 5, 8, 1 | Passes 3 of 3 |

The p99 was noise: 11 to 112 ms without a change.

- The exact floor reports the loss, and restores nothing. It makes every saved write two commits in sequence, and puts the commits of all pairs on the same three drives, so that pairs no longer scale. Each stall of two monitors stops all writes.
- The floor that is not awaited costs the monitors as much. It passes the script only by winning a race, and leaves the wrong answer for the last commits, and for all that follow a stall of the monitors.

Neither was kept. The first is the only fix, at the price of the main job's latency.

**K23: wait if both targets have dropped a batch.** That needs no write, and covers equal damage on both targets, but not an old copy. A build counted the ends of cold starts with two rebooted in-sync targets in the simulator's random runs:
in none of 109 had both dropped a batch. That suggested that the wait is free, but those logs are mostly idle. With a write every 200 µs and a cut that tears pages, both targets dropped a batch in 9 of 40 cuts
(`PowerCutUnderLoad`). Each such ordinary power cut would need `force`, against the promise that service returns by itself, so the wait was not built.

**Test.** `test_recent_copies_of_both_stores_do_not_serve` is the expected failure.
