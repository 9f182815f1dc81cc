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
installed demo passed. Neither libvirtd nor Pacemaker has been run.
