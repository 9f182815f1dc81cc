# K1470: A throttled drive has a longer backlog than in release 0.3.0 (open)

- **Found by** the [alternating runs](../../docs/reference/performance.md#the-main-job) of 49ed8567 and 0d930b46.
- **Symptom.** At 150,000 ops/s the p50 was 13 to 18 s instead of 7 to 11, and the p99 76 to 81 s instead of 53 to 70, in all three pairs. At 75,000 the shared disk's p99 was 1.0 to 1.6 s instead of 0.3 to 0.6.
  The drive wrote 520 to 600 MB/s instead of 570 to 670, so it may have had idle time.
- **Cause.** Unknown. A suspect is compaction: a sixteenth of each segment gives it fewer destinations for each checkpoint, and its rounds start smaller. On a drive with a long latency the log may then wait for space.
- **Tried.** `bench/measure_overload.py --disk-rate 33 --scale 8` in memory does not show it. Its p99 was 46 to 50 s for 3d3a6f90, for today's code, and without each of four changes: the selection of runs, the gradual rounds, the short commit queue and
  the hosts' limit. That model limits only the bytes, and adds no latency to a request.
- **Next.** Compare `store.log_waits_for_space` on the real drive, and select all dead runs once compaction has no slack.
