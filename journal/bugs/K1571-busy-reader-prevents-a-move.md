# K1571: A disk could not move beside a busy reader

- **Found by** a model tester, who read the fix of [K1010](K1010-moves-beside-unusual-clients.md). No release has the bug.
- **Symptom.** Beside a client with 64 reads of 1 MiB in flight, 8 of 8 moves failed, "because a client does not take its replies". It took all of them. Release 0.3.0 finished 8 of 8.
- **Cause.** The pause stayed at 50 ms whenever a connection had unsent output at its timeout, which a busy reader always has. Since [K971](K971-deadlock-behind-a-blocking-proxy.md), the pause also covers the deferred reads, which took longer than that.
- **Fix.** The pause stays short only if such a connection has sent nothing during it.
- **Cost.** The pause lasts until the reader has taken its deferred reads: 161 to 742 ms on an overloaded machine, where release 0.3.0, which defers none, paused for 20 to 93 ms. A reader that takes its replies very slowly prolongs the pauses to 6.4 s, as in release 0.3.0.
- **Test.** `test_disk_moves_beside_a_reader_with_a_backlog_of_replies`.
