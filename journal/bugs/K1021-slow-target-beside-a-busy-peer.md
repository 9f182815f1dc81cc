# K1021: The scenario `target-slow` can wait for an exclusion that no rule promises

- **Found by** a model tester, as one failure of `test_fault_table_reports_the_selected_faults[target-slow]` on a machine with much steal time. Its output was not kept. The other failure of that run is [K948](K948-needlessly-stale-attachments.md).
- **Search.** 41 of 41 runs passed at a load of 65 to 160 on 32 cores. So did three runs on one or two cores, with up to ten busy loops, and two whose nodes were paused at random for up to 30 or 400 ms. In the last one the peer's writes took 3 ms.
- **Likely cause.** The monitors exclude a disk only if it is ten times slower than its peer. The scenario adds 50 ms, so a peer above 5 ms prevents the exclusion, and the scenario times out. A delay of 6 ms on the peer shows that. Nothing proves that the original failure was this one.
- **Tried.** Commit 17521f95 raised the delay to 200 ms if the target was still in sync. A model-labelled review found that this also passes a system that never excludes a disk of 50 ms, so it was reverted.
- **Seen again** with its output: the drive's synced writes took 4.5 ms in the median and 33 ms at the p99, and a saved write 110 ms before the fault. The test now keeps its stores in memory, and passed 8 of 8 runs on that machine.
  A model-labelled review found it **not quite as strict**: a system that never excludes still fails, but one that needs a far higher ratio than ten would pass, and no test has a delay of 50 ms on a drive. `test_slow_targets.py` has 150 ms there.
- **Open.** The scenario needs the peer's measured latency, which `status` does not report.
