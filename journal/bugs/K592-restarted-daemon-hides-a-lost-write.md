# K592: A restart of `qemu-storage-daemon` or `qemu-nbd` hid a lost write

- **Found by** the clients tester, a model.
- **Symptom.** After a crash of the host the stale daemon was restarted. Its VM reconnected and flushed with success, although an acknowledged write was gone.
- **Cause.** As in [K30](K30-forking-proxy.md), the stale process had exited. All of QEMU's programs were exempt from write-through, although these two act only for other clients.
- **Fix, cost and test.** Those of [K591](K591-lost-flush-after-a-vhost-user-migration.md). The tester's script passed with both programs.
