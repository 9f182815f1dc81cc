# K908: A moved disk vanished with old copies of the destination's stores

- **Found by** a model tester.
- **Symptom.** Power failed just after a move, and both stores of the destination returned as copies from just before it. The cluster was `redundant` without the disk.
- **Cause.** The move deleted its source before the destination's floors covered the copy, so the old stores were accepted.
- **Fix.** The move waits for those floors before its commit, and the settlement again before it deletes the source. It keeps the source if the copy lacks its header; see [the design](../giving-up-copies.md).
- **Cost.** Two waits for a heartbeat and a view, neither of which pauses a client, and one round trip to the monitors in the pause. With monitors of release 0.3.0, each wait takes up to 5 s.
  So `pair remove` moves 3 empty disks a second instead of 40, with or without concurrent lists, and 7 with a `heartbeat_interval` of 10 ms (one run each, on a busy machine).
- **Test.** `OldDestination` in `tests/simulation/tests/move_test.cpp`.
