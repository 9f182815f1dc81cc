# Real guests, and what they found

## How a guest is built and driven

The tests need Debian's kernel, because the development kernel has no OCFS2 and is newer than the
oldest one that we support.

| Question | Options | Choice |
|---|---|---|
| Kernel | Install `linux-image-amd64`; unpack it | Unpack. Installing changes how the developer's machine boots. Unpacking takes 2 s, and only the needed modules are kept |
| Root file system | debootstrap (about 90 s here); the machine's root over 9p; an initramfs | An initramfs of busybox and the libraries that `ldd` names. A mounted 9p export blocks live migration |
| Control | ssh; a script on the kernel command line; a shell on a serial port | The serial port. It needs no network, follows a migration, and still answers while the disk is blocked |

The last point matters for the fence test: the count of fsynced files is read from the old guest
after it has woken, so an fsync that wrongly succeeded late would count as a lost file.

## A kernel panic after the first live migration

The first run ended with a corrupt stack of the guest's idle task on the destination. A disk cannot
reach that memory, so we suspected QEMU 7.2's dirty-page tracking under emulation. From memory of its
source, which we did not open: it has a fast path for RAM whose size is a multiple of 64 pages, and
that path does not rearm write detection for pages that are already in the emulated TLB.

| Disk | Guest memory | Runs | Failed |
|---|---|---|---|
| fencevol, 10 migrations a run | 256 MiB | 11 | 2 kernel panics |
| qemu-nbd, no fencevol, 10 a run | 256 MiB | 30 | 3 kernel panics |
| A local file, 15 a run | 256 MiB | 4 | 1 hang |
| fencevol, 10 a run | 256 MiB + 8 KiB | 14 | 0 |

The panic therefore needs no fencevol, and the tests use the odd size. The counts alone are too small
to prove that the size is the cure. Two other controls, a guest without a disk and an idle guest,
survived 105 migrations at 256 MiB and nearly made us drop the hypothesis.

## A double start lost files under the single-writer policy

The first version of the test booted a second guest while the first was writing, and mounted the
disk. The policy did what it promises: the first guest failed from the second one's first write on.
But file 495 of 507 fsynced files was missing. The likely cause: ext4 scans its journal and only then
writes, so the second guest had fixed the end of the journal while the first one was still committing.

We first concluded that no policy that starts at the first write can prevent this, documented the
loss, and weakened the test with a write before the mount. That was wrong: the first write can be
refused. [single-writer.md](single-writer.md#outdated-reads) has the design, and the test mounts directly again.

## Linux 6.1

The runtime's tests and a local cluster passed on 6.1 without a change, also with a store on a raw
block device. With three monitors on one emulated core, `check` twice found no quorum: the idle
cluster already used 75% of that core, and the monitors' 400 ms timeout is fixed. The test now has one
monitor. Three monitors on 6.1 ran in the deployment below.

## OCFS2

It worked at the first attempt. The first test did not finish, though: each guest verified all of the
other's files while that one kept creating more, and every lookup moved the directory's lock. During
the load, the test now verifies only the newest files, and all of them afterwards.

## A truncated command

On two cores, a guest's shell once got only the end of a command line. The shell was process 1, so it
received SIGCHLD when the load's orphaned subshell exited, and busybox's `read` then restarts without
the bytes that it has already consumed. A slow writer to busybox in a PID namespace reproduced it. The
loop now runs in a subshell.

## QEMU 10.0

The cluster, guest and package tests that run VMs ran once with 10.0.2 from Debian's backports, under libvirt 9.0. Three passed `share-rw` as a string.

The product had one fault: after a restart of its host, a guest could stay paused for good. libvirt reported `paused (unknown)`, while QEMU said `io-error`, and
`resume-guests` resumed only `paused (I/O error)`. The probable cause is that QEMU now limits the rate of its error events, so that the pause is reported first. The
script now also accepts an unknown reason, and still requires a failed disk in `domblkerror`.

A first attempt overlaid the new packages on the old ones, and every start of a domain failed, until the modules of 7.2 were hidden.
