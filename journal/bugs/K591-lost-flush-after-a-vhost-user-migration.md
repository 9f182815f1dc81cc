# K591: A guest on vhost-user-blk lost a flushed write after a migration

- **Found by** the clients tester, a model.
- **Symptom.** Each QEMU had its own `qemu-storage-daemon`. The guest wrote, migrated and flushed with success. If the source's host crashed before the migration or soon after the flush, the guest read the old content.
- **Cause.** A flush commits only the writes of its own host. The design relies on a flush by the migration's source, and QEMU sends none through vhost-user.
- **Fix.** `qemu-storage-daemon` and `qemu-nbd` are write-through, so they have no acknowledged write to lose. The other rules for proxies do not apply to them, because they send requests of their own.
- **Rejected**, without building it: a flush of the destination that also commits the source's host. It cannot cover a destination that opens after the crash, or [K592](K592-restarted-daemon-hides-a-lost-write.md).
- **Cost.** Each write through these two programs waits for a commit. 5,000 unflushed writes of 4 KiB through `qemu-nbd`, one at a time, took 1.8 to 2.1 s instead of 0.8 to 1.1 s, in three alternating runs
  on a busy machine. The stores were on tmpfs, so a real disk adds its sync to each write. A QEMU that connects directly is not affected.
- **Test.** `test_flush_through_another_storage_daemon_loses_no_write` in `tests/cluster/test_hidden_clients.py` uses the daemon's NBD export. The tester's script with vhost-user-blk passed in both orders.
