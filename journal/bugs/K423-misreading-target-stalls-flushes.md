# K423: A target that misread every block stalled the flushes of a redundant pair

- **Found by** the core tester, a model.
- **Symptom.** With a flipped bit in every read of one target, flushes took 5 to 70 s, and that target stayed in sync. With I/O errors they took 0.9 s.
- **Cause.** Compaction moved each such block after 3 s, and reported all of a segment's blocks for repair at each attempt. The log thus made just enough progress to escape the stall rules.
- **Fix.** That of [K160](K160-compaction-moves-a-misread-block.md), which treats these blocks like unreadable ones. The longest flush then took 0.9 s in each of three runs of 90 s.
- **Test.** `MisreadingTarget.StallsWritesOnlyUntilItsExclusion`, on the simulator's disk. Its 3,000 saved writes stall for 43 s in total without the fix, and for about 1 s with it.
  It needs a slow load and no target cache: under a fast load, the log stops before compaction's 3 s have passed, and the target was excluded without the fix too.
