# K216: A lock holder's QEMU repeated a write after the next grant

- **Found by** the clients tester, a model, and from an earlier lead.
- **Symptom.** A process held a lock and wrote through a `qemu-io` child. Its host stopped cleanly, and another host's client got the lock and wrote. After the restart,
  QEMU reconnected by itself and sent its pending write, which replaced that data.
- **Cause.** The stop took the lock, and suspended the other connection's client like any other.
- **Fix.** If a stop takes a lock, each client of any disk that has a plain NBD connection, and is the holder or a descendant of it, becomes stale instead.
  `libfencevol` never repeats a request, so its clients continued, until K403.
- **Limit.** Locks are advisory, so the host cannot know that an unrelated process writes for the holder. Such a process continues.
- **Cost.** Those processes must be restarted after a clean restart of their host.
- **Test.** `test_holders_qemu_repeats_no_write_after_a_clean_restart` in `tests/cluster/test_client_exits.py`.
