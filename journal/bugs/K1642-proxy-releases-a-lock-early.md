# K1642: The end of a proxy released a lock before its promise had ended

- **Found by** a model tester.
- **Symptom.** A holder locked through `socat`, which was killed. Behind a second, paused proxy, `fencevol_check_locks` succeeded for 0.8 s after the next grant.
- **Cause.** The host takes a close for the holder's own, and the proxy for the holder.
- **Fix.** The host refuses a lock to a known proxy. The check of [K1640](K1640-marker-in-another-directory.md) refuses any other, unless its socket is in the host's own directory.
- **Cost.** Locks need a direct connection.
- **Test.** `test_proxy_permits_io_but_no_lock`.
