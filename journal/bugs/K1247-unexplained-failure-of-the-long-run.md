# K1247: The recording client took a hang-up for an error

- **Found by** the developers' runs of `test_long_run[operator_actions-4]`. The first two failures kept no logs, and 28 further runs passed. The third reported an open that failed with `EINVAL` during a host's clean stop.
- **Cause.** If the host closes between `connect()` and libnbd's first poll, libnbd 1.14 fails with `EINVAL`: `external event 0 is invalid in state CONNECT.START`. The client recorded that as an answer of the host.
  Five connecting processes got it 6 times in 210 restarts of a host. Nothing proves that the first two failures were this one.
- **Fix.** The client records that message as a disconnect. An `EINVAL` that the host sends is still a violation.
- **Test.** `tests/faults/test_client.py`, which fails without the fix.
