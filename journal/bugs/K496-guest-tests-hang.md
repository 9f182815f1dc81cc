# K496: Two guest tests hung in one run

**The cause is not proven.** Found by the `guest` stage, on an otherwise idle machine.

**How it showed.** In `test_second_guest_with_outdated_metadata_cannot_write`, the healthy guest's journal thread waited for minutes. In `test_two_guests_share_an_ocfs2_file_system`, which has its own cluster,
the guests lost their network connection about 30 s later, and one fenced itself. No node logged a stall, an exclusion or a fence.

**Probable cause.** QEMU 7.2 emulates no memory barrier for a machine with one possible CPU, although its I/O thread runs in parallel. A virtio queue can then lose a notification.
The guests' network does not pass through fencevol, and neither of them reported a timeout of its disk heartbeat.

**Attempts to reproduce it.** None hung: over 90 further runs of the ext4 and OCFS2 tests, and 13 guests that wrote to a null device for 45 to 130 s. A hang of the host in the first test is therefore not ruled out.

**Change.** The guests have `maxcpus=2`, with which QEMU keeps the barriers. They still run on one CPU, with the same workloads and assertions.

**Review (model-labelled): as strict, and the explanation is plausible.** `tcg_gen_mb` emits a barrier only with `CF_PARALLEL`, which `max_cpus > 1` sets; later versions of QEMU always emit it in system mode, and name virtio as the reason.
Debian's 7.2.22 lacks that change: with `-smp 1`, `-d op` shows nothing for `mfence`, and a plain load and store for `lock add`. With `maxcpus=2` it shows a barrier and an atomic operation.
That proves the defect, not that it caused this hang. A reading of the host's path found no lost wake-up: the reactor, the ring, `SocketStream`, `ClientConnection`, `Transmission`, `ClientHandle`, `WriterGate`, `WritePipeline` and `DirtyBudget`.
It did not cover the lock client, the journal, the extent allocator or the targets.
