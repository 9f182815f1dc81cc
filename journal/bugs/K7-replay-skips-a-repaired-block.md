# K7: A replay skipped a block that the peer then repaired

Found by the history tester, a model.

**Symptom.** With one flipped bit and a paused peer during a fence, 5 of 6 saved blocks read as zeros, and then as
another disk's data.

**Cause.** The replay skipped the deltas of an unreadable block. A second read decided whether to mark it, and found it
repaired.

**Fix.** The replay's own read decides. An unavailable block makes the fence wait (K3), and a lost one is marked without
a second read.

**Cost.** That of K3.

**Tests.** `UnavailableBlockTest.AReplayMarksASkippedBlockThatBecomesReadable` reads zeros without the fix. The tester's
script resumes the peer after the `replay` event, which now waits for that peer, so it times out. With the peer resumed
after `replay_waiting`, all 6 blocks are intact, also with `--map`.
