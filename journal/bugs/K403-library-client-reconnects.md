# K403: A former holder reconnected through the library and wrote after the next grant

- **Found by** a tester, a model.
- **Symptom.** A clean restart took a lock. The holder, or its child, opened the disk again with `libfencevol` and repeated a write, which replaced the next holder's saved data.
- **Cause.** The rule of K216 skipped library connections, because the library repeats no request. An application's retry loop does.
- **Fix.** The rule applies to every connection. The marker of K288 covers the disks that were not open at the stop.
- **Rejected.** The library could refuse writes until the process has a new lock. That needs state for the whole process across `fork()`, and misses a handle that is closed before it has seen the stop.
- **Cost.** A process that holds a lock during a clean restart of its host must be restarted, as after a fence. The fault tests' checker now accepts that refusal, only for a process that may have held a lock during the stop.
- **Test.** `test_library_clients_of_a_holder_do_not_reconnect_after_a_clean_restart` in `tests/cluster/test_lost_locks.py`.
