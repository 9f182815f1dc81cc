# K1014: A client escaped its rate limit by reconnecting

- **Found by** a model's reading of the code.
- **Symptom.** A client wrote 24 MiB at once under a limit of 64 KiB/s, with one connection for each request.
- **Cause.** A request is charged in full when it is admitted, and the debt ended with the disk's last handle on the host.
- **Fix.** The host keeps the throttle of a closed disk until its debt is repaid.
- **Cost.** One timer for each such disk. The debt still ends with the host's epoch in that pair, which an idle host leaves after 60 s.
- **Test.** `test_debt_outlasts_the_last_connection`.
- **Open.** That end of the debt has the expected failure `test_debt_outlasts_the_hosts_leave_of_an_idle_pair`.
