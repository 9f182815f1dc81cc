# K444: A released lock made an orphaned VM stale at a clean restart

- **Found by** the clients tester, a model. A regression of the fix of K311.
- **Symptom.** A supervisor started QEMU under a lock, through a script that exited, and unlocked. At a later clean restart it held an unrelated lock, and the VM became stale.
- **Cause.** A connection remembered the holders at its open for as long as it lasted.
- **Fix.** Every connection forgets a holder that requests a lock while it holds none, or whose last connection ends.
- **Cost.** The first such request after an open under that process's lock visits every connection. A holder whose locks overlap without a gap is still remembered.
- **Test.** `test_later_lock_affects_an_orphan_only_if_the_first_is_kept` in `tests/cluster/test_lost_locks.py`.
