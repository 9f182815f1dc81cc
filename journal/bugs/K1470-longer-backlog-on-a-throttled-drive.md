# K1470: A throttled drive has a longer backlog than in release 0.3.0

- **Found by** alternating runs of 49ed8567 and 0d930b46 on a drive that throttles.
- **Symptom.** At 150,000 ops/s the p50 was 13 to 18 s instead of 7 to 11, and the p99 76 to 81 s instead of 53 to 70, in all three pairs. At 75,000 the shared disk's p99 was 1.0 to 1.6 s instead of 0.3 to 0.6.
  The drive wrote 520 to 600 MB/s instead of 570 to 670.
- **Cause.** Compaction filled only a sixteenth of each segment, also when the log was waiting for it. Each segment takes at least three serial requests, so a long latency bounded the throughput.
- **What misled.** `bench/measure_overload.py` did not show it, because it limits only the bytes. A simulated store of 4 GiB, half full, with 5 ms for each request, shows it at once. Blocks per second:

  | Hot writes | All dead runs, as in 0.3.0 | A sixteenth | The fix |
  |---|--:|--:|--:|
  | Two thirds | 45,500 | 18,300 | 45,100 |
  | 42% | 17,800 | 9,800 | 17,800 |

- **Fix.** `CompactionPacer::get_dead_block_count` grows from a sixteenth to the whole segment as the slack falls.
- **Result.** On a throttling drive at full size, 5fccb99a no longer differs from the release beyond the [spread of three runs](../figures/main-job.md#0d930b46-and-5fccb99a-against-release-030). Commit 0d930b46 did not run in that series.
- **Cost.** Without slack, a block of data takes 0.090 writes again instead of 0.067.
- **Test.** `LargeGenerationTest.CompactionThatFallsBehindFillsAllDeadRuns`: 320 copied blocks for each filled segment, and 50 without the fix.
