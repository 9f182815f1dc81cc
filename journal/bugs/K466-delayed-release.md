# K466: A `disk release` took effect after its command had ended

- **Found by** reading the code, and reproduced in the simulator by a developer, a model.
- **Symptom.** A request that arrived after its caller's exit closed the disk for a suspended client. By then the operator's reason for it may no longer hold, and a release also forgets detached clients that are stale.
- **Cause.** The host answered this request before the confirmation of [K412](K412-interrupted-command-behind-a-cut.md).
- **Fix.** The host probes the caller, and tests its connection and timeout, as for the other changes of a disk.
- **Cost.** One round trip. No message changes.
- **Test.** `SuspendedClientTest.IsNotReleasedAfterTheCallerHasExited`.
