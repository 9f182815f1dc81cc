# K1662: A host of 0.3.0 accepted `attach --read-only --after` after a write

- **Found by** a model tester, with the real release 0.3.0.
- **Symptom.** A reader ran `detach --saved`, the disk was written, and the restore on the old host got a token.
- **Cause.** The old host refuses the request. `AttachmentClient::attach_disks` then repeated it without the saved token, so nothing was checked.
- **Fix.** The command reports the refusal.
- **Cost.** Between the package's installation and its host's restart, a domain with a read-only disk cannot be restored. The upgrade steps advise against saves.
- **Test.** `test_old_host_refuses_a_read_only_restore_after_a_write`, in `make upgrade-test`.
