# K213: A clean stop closed the NBD socket, and then waited for a running `check`

Found by the operator tester, a model.

**Symptom.** The host's VMs had no service for the rest of a long `check`, `check --repair` or `disk info`. After 60 s the stop was abandoned.

**Cause.** The stop waits for administrative requests, and only a lost caller cancelled a check. The other two had no cancellation.

**Fix.** A stop cancels the scans of all three. A query then continues on another host; a repair fails and can be repeated.

A stop also waited for a deletion or a shrink that had begun, 18 s for a disk of 1 PiB. It now interrupts the freeing of the extents, and any host finishes that as after a crash.

**Cost.** The interrupted command fails with a message that the space is freed later, although its change has taken effect.

**What remains.** A stop waits for a lock that a scan has already requested.

**Test.** test_stop_during_scan.py.
