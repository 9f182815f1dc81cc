# K590: A copy of a running VM's small disk succeeded and was torn

- **Found by** the clients tester, a model.
- **Symptom.** `qemu-img convert -f qcow2`, `qemu-img dd` and `nbdcopy --no-extents` of 4 to 6 MiB exited with 0 while the VM wrote. 17 to 20 of 20 copies were of no instant.
- **Cause.** A client's first 16 reads of up to 1 MiB need no read barrier, and a longer read is split into such parts. A copy's reads were compared only when it set the barrier, which it never did.
- **Fix.** `nbdcopy` and `qemu-img convert`, `dd` and `compare` set the barrier before their first read. The tester's script then had 60 of 60 copies refused.
- **Rejected**, without building it: a barrier after some total size. A smaller disk would still be torn, and `qemu-img info` of a busy image with large tables would fail.
- **Cost.** One commit and two probes for each small copy, as for a large one.
- **Test.** `test_copy_with_few_reads_fails_after_a_write` in `tests/cluster/test_second_starts.py`.
