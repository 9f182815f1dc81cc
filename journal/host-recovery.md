# VMs survive a crash of their host process

## Problem

`kill -9` of a host process lost its dirty blocks, so P7 made every VM on it stale, however quick the restart. Ceph has no such process.

## Options

| Option | Result |
|---|---|
| Log the NBD requests, and replay them in the next epoch | Not built. It breaks P3, and P5 would rest on the disk's header instead of on locks |
| Write through | Built, as `disk set --write-through`. Every write then costs a commit, so it is no default |
| Put the whole block pool into a file of the runtime directory | Not built. No copy, but shared memory has no huge pages under Debian's defaults, and `/run` would need the whole cache, 4 GiB. Every user of the pool would have to keep the order of its stores |
| **Copy each uncommitted block into a separate log** | Chosen. It needs memory only for uncommitted data, and has four hooks in the cache |

The first design also resent data under its original sequences, and so labelled each buffer before sending it. That is unnecessary:
the log holds only the newest version of a block, the exclusive lock is still held, and a new session ends the old one. So the drain
writes each block once more, under a sequence above 2^62. Metadata is different. Repeating an older multi-block write undoes part
of a newer one, so those keep their sequences (`RENUMBER_METADATA` in `models/crash_drain.pml`, which has 668,243 states and eight failing variants).

The design needed no change of the targets. One was added: `Welcome` names the epoch's last sequence. Without it, an old content of the log
would overwrite saved data of the same epoch, which no checksum or inode number shows.

A crash leaves the registry as it was at its last commit, which may show a migrated VM as a successor. The header decides that at the resumption.
Whether a client runs under an application lock was known only in memory, so it is now saved before the first request.

## Cost

All figures are from a virtual machine that eight other jobs overloaded, with the stores in memory. The roofline is one copy of 4 KiB.

| ns for each block, in a loop over a shared mapping of | 64 KiB | 4 MiB | 256 MiB |
|---|--:|--:|--:|
| `memcpy` alone | 102 | 236 | 600 |
| `memcpy` and CRC | 112 | 239 | 633 |
| Prefetch, CRC and `memcpy` | 178 | 251 | 538 |
| **Non-temporal stores and CRC** | 415 | 488 | 487 |

| Share of the hosts' CPU in `fleet --scale 16`, by `perf`, in samples of 2.5 to 3 s | |
|---|---|
| `memcpy` (commit e3584537), two runs | 4.0, 4.6, 4.1%; 4.9, 4.1, 4.0% |
| **Non-temporal stores**, one run | 4.8, 3.0, 2.7% |

The hosts used 37 µs for each operation, so the log costs about 1.1 µs, or 0.7% of hosts and targets together. The first sample of a run includes new chunks.
The wrong guess was that the most recently freed slot would be in the processor's cache, at 0.1 µs. A fleet's host sleeps between requests, and
its slots are cold, so the variant that loses the loop wins the job.

With `memcpy`, `bench/measure_crash_restart.py` gave these µs of host CPU for each block, with and without the log, alternately:

| One disk, only writes | With | Without |
|---|---|---|
| 4 KiB, a flush per 5 | 16.8, 20.6, 18.4 | 17.9, 15.3, 18.3 |
| 4 KiB, depth 32 | 9.2, 9.1, 9.2 | 8.0, 9.5, 9.4 |
| 1 MiB, sequential | 6.0, 6.2, 5.8 | 4.6, 4.4, 4.6 |

The same with non-temporal stores, at twice the machine's load:

| One disk, only writes | With | Without |
|---|---|---|
| 4 KiB, a flush per 5 | 16.5, 18.0, 18.3 | 15.2, 16.0, 14.4 |
| 4 KiB, depth 32 | 7.1, 7.2, 8.2 | 7.7, 7.4, 7.1 |
| 1 MiB, sequential | 5.9, 6.5, 6.9 | 4.8, 4.9, 4.8 |

A sequential writer therefore pays 22 to 43%, and gains nothing from these stores. Only the shared pool would avoid that cost.

## Outage

[attachments.md](figures/handovers.md#speed) has the figures. The drain overlaps the dead process's lease, whose end the fence awaits anyway,
so 152 MiB of dirty data add only 0.1 s.

## libvirt

libvirt 9.0 cannot set `reconnect-delay`, and its hooks cannot change the XML of a start. A wrapper as `<emulator>` could add the option, but not
for a hot-plugged disk, and needs changes of every domain and of AppArmor; it was not built. `resume-guests` instead resumes a guest that an I/O error has paused.
It takes two or three resumes, because QEMU starts to reconnect only at a request, and fails that request.

## What is missing

- A failed drain makes all attachments of the pair stale, except write-through ones. Entries do not name their disk, and a journal block has the mappings of many.
- The simulator kills a process between events. Only the model and the kills of `test_crash_drain.py` end one between two stores.
