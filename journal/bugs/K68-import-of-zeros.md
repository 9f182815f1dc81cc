# K68: An import of a mostly empty device failed with a false timeout

- **Found by** the operator tester and the reports tester, both models.
- **Symptom.** "host-0 answered no request for 2min" on a healthy cluster, while the import was reading zeros.
- **Cause.** `TransferClient` restarted its timer after each reply, also with no request pending. With a longer timeout, the host ended the idle session after 5 minutes.
- **Fix.** The timer runs only while a request is pending. While its pieces need no request, the import sends a flush every 10 s.
- **Cost.** None.
- **Test.** `test_zeros_that_take_longer_than_the_timeout_are_imported` in `tests/cluster/test_transfer_faults.py`. No test waits for the host's 5 minutes.
