# K214: A lock holder's writes to another disk landed after the next grant

- **Found by** the clients tester, a model.
- **Symptom.** A command under `fencevol lock` had write-zeroes running on another disk when it was ended, or when its host stopped. They replaced the next holder's saved writes.
- **Cause.** A release waited only for the modifications of the lock's own disk.
- **Fix.** It also waits, on every other disk of the host, for the modifications of each connection that is closed, killed or being stopped. Live clients of other disks are neither
  awaited nor timed out. The rule of K216 now covers the holder's descendants on any disk.
- **Limit.** A live client of another disk cannot be told from an unrelated one, so a holder must await its replies before it unlocks.
- **Cost.** Each batch of releases makes one `poll` for every connection of the host, and waits for the requests of any that is ending.
- **Tests.** `tests/cluster/test_locks_over_disks.py`; `test_holders_qemu_repeats_no_write_after_a_clean_restart` in `tests/cluster/test_client_exits.py`.
