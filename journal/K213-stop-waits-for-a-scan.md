# K213: A clean stop closed the NBD socket, and then waited for a running `check`

Found by the operator tester, a model.

**Symptom.** The host's VMs had no service for the rest of a long `check`, `check --repair` or `disk info`. After 60 s the stop was abandoned.

**Cause.** The stop waits for administrative requests, and only a lost caller cancelled a check. The other two had no cancellation.

**Fix.** A stop cancels the scans of all three. A query then continues on another host; a repair fails and can be repeated.

**What remains.** A stop still waits for a deletion or a shrink that has begun, 18 s for a disk of 1 PiB in one run, and for a lock that a scan has already requested.

**Test.** test_stop_during_scan.py.
