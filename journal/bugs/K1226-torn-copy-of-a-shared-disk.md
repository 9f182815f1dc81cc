# K1226: A copy of a shared disk is of no single instant

- **Found by** a model, in the manual.
- **Symptom.** `nbdcopy` and `qemu-img convert` succeeded while another client wrote the shared disk. The copy had a later write, but not an earlier one.
- **Cause.** Only single-writer disks tracked reads. A shared disk's first write after a read barrier changes its header, but nobody tells the readers.
- **Fix.** A copy sets a barrier before its first read, as in [K590](K590-torn-copy-of-a-small-disk.md), and reads the header after each read and block status query. The header's lock is cached until a writer takes it.
- **Rejected.** Announcing the first write, as for a single-writer disk. A second writer would have to wait for the first one's announcement, and hosts of release 0.3.0 send none.
- **Cost.** One commit and two probes for each copy, so it waits while too few copies are in sync, or a host with the disk open is silent. A copy of 64 MiB in requests of 4 KiB takes 120 to 162 ms of the host's processor time instead of 101 to 125. Each writer pauses for one commit. A busy shared disk can be copied only as a snapshot, or with `qemu-img -U`.
- **Not covered.** Other programs, which look like the ordinary readers of a shared disk.
- **Test.** `test_copy_of_a_shared_disk_is_of_one_instant_or_fails`.
