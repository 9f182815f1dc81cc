# K627: A restart of a stale `qemu-storage-daemon` lets its old VM displace the new one

- **Found by** the second clients tester, a model. **Open.** No fix was tried.
- **Symptom.** After a crash of its host a VM was started elsewhere, and the old daemon was restarted. The old QEMU reconnected and replaced a saved write, and the new VM got `EIO`.
- **Cause.** The new daemon is a new client with the newest open number. The host does not see the VM behind it, as in [K30](K30-forking-proxy.md).
- **Test.** `tests/known_bugs/test_restarted_block_server.py`, an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** A block server cannot write through a plain name, and its VM's token is stale. Tests: `tests/cluster/test_hidden_clients.py`.
