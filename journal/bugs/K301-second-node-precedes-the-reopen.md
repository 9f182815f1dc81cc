# K301: A second block node that preceded the host's reopen made it forget a VM

- **Found by** the clients tester, a model, by reading the code. It repeated in 8 of 8 runs.
- **Symptom.** An idle VM added a second block node of its disk while its host was starting, and removed it later. `disk delete` then removed the disk, which the first node still used.
- **Cause.** [K226](K226-second-node-passes-for-reconnect.md) relies on the host's own open of the disk. The host made that open only for clients that were still suspended when it had listed the disks, and a waiting connection is faster.
- **Fix.** The record of a VM or `qemu-storage-daemon` awaits that open, whatever connections come first. Until then the disk stays reserved, and the close of the last connection suspends the client again.
- **Cost.** A busy VM that reconnects at once now also needs `disk release` after a hot-unplug, as the manual says for all.
- **Test.** `test_second_node_that_precedes_the_reopen_does_not_pass_for_the_reconnect`.
