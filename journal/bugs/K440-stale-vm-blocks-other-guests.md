# K440: One stale VM kept healthy guests from attaching its disk

- **Found by** the third VMs tester, a model. It is a regression from the attempt to fix [K419](K419-stale-reader-migrates.md).
- **Symptom.** While a stale VM had a changed base image open, a hot-plug of it into any VM that had migrated was refused, and so was the start of a `qemu-storage-daemon`.
- **Cause.** The host cannot tell these from the destination of the stale VM.
- **Fix.** That attempt is undone.
- **Cost.** K419 is open in full.
- **Test.** `test_stale_vm_does_not_block_a_hot_plug`.
