# K1014: A client escaped its rate limit by reconnecting

- **Found by** a model's reading of the code.
- **Symptom.** A client wrote 24 MiB at once under a limit of 64 KiB/s, with one connection for each request.
- **Cause.** A request is charged in full when it is admitted, and the debt ended with the disk's last handle on the host.
- **Fix.** The host keeps the throttle of a closed disk until its debt is repaid. The debt ends with the host's epoch, so the host does not leave an idle pair meanwhile.
- **Cost.** One timer for each such disk. A host stays in an idle pair for up to 512 s instead of 60. A restart or a fence of the host still drops the debt.
- **Tests.** `test_debt_outlasts_the_last_connection`, `test_debt_outlasts_the_idle_timeout_of_a_pair`.
