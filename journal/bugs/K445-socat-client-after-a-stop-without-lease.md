# K445: A flushed client of socat was stale after a stop without a lease

- **Found by** the clients tester, a model.
- **Symptom.** A host without a lease abandoned its clean stop, for a second SIGTERM or a fence. An idle, flushed VM behind `socat ... fork` was then refused.
- **Cause.** The fix of K434 marked socat's handle as flushed only in a stop that has a lease.
- **Fix.** Both paths mark it. No cost.
- **Limit.** The header cannot be read then, so any open of the disk since the child's own makes socat stale.
- **Test.** `test_client_survives_a_stop_that_outlasts_shutdown_timeout` in `tests/cluster/test_stop_without_lease.py`, which already waits the 60 s.
