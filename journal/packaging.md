# Packaging and deployment

| Question | Options | Choice |
|---|---|---|
| Package builder | debhelper; CPack | CPack. It packs the install rules from the existing build, so the stage takes seconds and `cmake --install` cannot differ. `dpkg-shlibdeps` still computes Depends. There is no source package |
| Symbols | Keep; strip | Strip. The unstripped package was 34 MB, and 126 MB installed |
| Man pages, completion | Written and tested; generated | The pages are generated from `--help` at build time, and the completion calls `--help` when it runs. Commands were being added while this was written |
| Units | Templates (`fencevol-host@NAME`); one unit for each role | One for each role, named after the machine. Templates cannot be ordered against each other, and at shutdown the VMs must stop before the host, and the host before a local target and monitor |
| Runtime directory | `RuntimeDirectory=` with `RuntimeDirectoryPreserve=`; `/dev/shm`; tmpfiles.d | tmpfiles.d. The directory must exist for `format`, before any unit has run, and no unit may remove the record of stale clients |
| Socket access | The group `fencevol`; a second group | A second group, by a setgid directory. The first one can read the cluster key |
| Path in `ExecStart` | Absolute; none | None. systemd searches `/usr/local/bin` and `/usr/bin`, the prefixes under which it finds units |
| Fence agent | The `fencing` library of fence-agents; standalone | Standalone. That library polls `status` after `off` until it says off, and a live host rejoins within milliseconds of its fence |

libvirt 9.0's schema has no `<reconnect>` for NBD, so the example pauses the guest on errors instead.

## Following the guide

A script took the shell blocks out of `docs/deployment.md` and ran them on five emulated Debian 12
guests (Linux 6.1, systemd as process 1, a private network), with one store in a file and one on a
raw virtio disk. It changed the sizes and timeouts for emulation, and booted the VM by `-kernel`
without KVM. The script is not kept as a test: it needs root for debootstrap, and the VM inside an
emulated hypervisor takes over 3 minutes to boot.

| Step | Result |
|---|---|
| Package, key, udev rule, units | Worked as written. `format` refused the device while it held ext4 |
| QEMU as another user | Could use the socket, and could not read the key |
| `systemctl restart fencevol-host` | The VM continued, and the client registry was kept |
| SIGKILL of a target | The VM continued. systemd restarted the target, and it resynced |
| `fence_fencevol -o off` from another machine | The VM's next write failed. The other hypervisor read every synced file |
| `apt-get remove` | Stopped the units and kept the data |

A fresh clone was also built without the tests, installed under a temporary prefix and deleted. The
installed demo passed.

## On separate machines

The guide was then followed on five virtual machines with 1 to 3 cores and a 3 ms round trip, with the
package of 472a623. They do not boot with systemd, so each ran a clean Debian 12 root under
`systemd-nspawn` on the machine's own network; the units ran unchanged, with the default timeouts.

Deviations: 3 GiB stores and 1 GiB caches. The block device was a loop device, and got its owner and
name by hand because the container has no udev. A guest under nested KVM did not leave the kernel's
decompressor in 30 s, so it ran under emulation, with 512 MiB and `-kernel`.

| Step | Result |
|---|---|
| Package, demo, key, `format`, units | Worked. `format` refused the loop device while it held ext4 |
| A guest that fsyncs files on ext4, migrated to `hv2` and back | 20 and 21 ms of downtime, no error |
| Meanwhile: a restart of one target and its monitor, SIGKILL of the other target, a restart of the guest's host | The guest continued |
| `host fence` of the guest's host | Took 86 ms, and the next fsync failed. On the other hypervisor, all 1,790 fsynced files were right; `e2fsck` and `check` were clean |

| Fault of the guide | Fix |
|---|---|
| The udev rule matched by `ID_SERIAL`, which a loop device lacks. In an emulated guest, the rule with the empty value gave every disk without a serial to the user `fencevol`, the root disk included | The rule matches a persistent link. With a wrong name it matches nothing |
| `status` directly after the start of the hosts listed none | `fencevol wait` comes first |
| The generated configuration kept the comment "Replace this line" above `key_file` | The comment names `cluster_id`, so the same `grep` removes it |
| It did not link operations.md | It does |

## libvirtd and Pacemaker

Both ran in one emulated Debian 12 guest with systemd and AppArmor: libvirt 9.0, Pacemaker 2.1.5, and a
corosync cluster of two nodes of which only `hv1` existed. Neither the XML nor the agent needed a change.

| Step | Result |
|---|---|
| `virsh start` of the example domain, as type `qemu` | Booted a boot sector from the disk, and wrote. AppArmor was enforcing, and the line that the guide asked for was not needed |
| A clean restart of the host | The guest paused, and continued after `virsh resume` |
| The guide's `pcs stonith create` | Pacemaker fenced the missing `hv2` by itself, and the agent's `start` and `monitor` passed |
| `stonith_admin --fence hv1` | The guest paused, and wrote nothing after `virsh resume`. A new start of it worked |

The libvirt part is kept as a test, with the driver embedded in `virsh`. The Pacemaker part is not: it
needs root and system services. A migration through libvirt was not run.

## A chroot without /proc

In a fresh debootstrap root, `apt-get install` failed: `systemd-tmpfiles` refuses to run without `/proc`,
also with `--root=/`. debhelper's scripts ignore its status, which would also hide a real failure on a
running machine. `postinst` instead skips it only when `/proc` is missing; every boot runs it anyway.

## The manual with bad input

The README, commands.md, configuration.md and operations.md were followed on a local cluster in about 200
commands, most with bad input. No node crashed, and CRLF, a byte order mark and any letter case in the
configuration already worked.

| Input | Result before | Now |
|---|---|---|
| `--single-writer --shared` | The last flag won, so a VM's disk could be unprotected | A usage error |
| `disk export NAME -` | A file named `-` | A usage error |
| A disk name with a byte order mark, a direction override or a space at an end | Accepted, and listed like another name | Refused |
| A key file with a byte order mark | Refused, with the advice to generate a new key | Accepted |
| A key with mode 644 | The advice `chmod 600`, which locks out the units: they read the key through its group | `chmod o=` |
| A missing key, in the guide's `config check` | Passed silently | A warning |
| A wrong `cluster_id` with the right key | `status` printed it as the cluster's | A warning |
| `fencevol-bench --dir` after the removal of a host | Counted the host's remaining directory, and failed with I/O errors | Reads the configuration |

Fixed later:

- Every TOML syntax error suggested quotes. Now only a line that quotes make valid does.
- `cluster destroy` left the directory of a removed host. Each node's directory now holds its name in
  `.identity`. Deleting `host-*` would have missed other names and could have hit the user's files.
  A model-labelled review found that the name alone also matched another cluster's node: `destroy`
  deleted a copy of one, and through a symbolic link its pid file. The file now has the `cluster_id` too.
- `disk info` on an empty disk of 1,023 TiB locks and reads 1.05 million map blocks, 32 at a time. It
  also visited every entry, and kept every lock and block. It now skips the entries of unwritten blocks,
  and releases each lock.

| Alternating runs, load average 15 to 24 | Before | After |
|---|---|---|
| Seconds | 13.0, 17.4, 13.0 | 11.1, 7.0, 7.6 |
| The host's resident memory afterwards | 4.0 GiB | 30 MiB |

The rest is one lock request for each block; a profile showed the target mostly polling. Avoiding it needs
a message that lists the written blocks of a range, or a count in the header that every first write
would have to lock. Neither was built: the time is about 7 ms per TiB.
