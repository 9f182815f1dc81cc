# OpenStack

A hosting company cannot sell a disk without a driver for its orchestrator. An earlier trial of 32 lines booted a guest by a plain export name, which is
not safe in a migration or an evacuation. The drivers had to use [attachments](../docs/reference/attachments.md).

## Who attaches

| Option | Result |
|---|---|
| Cinder, in `initialize_connection` | Not built. Nova stores the answer across reboots, but a token identifies one run. Cinder also cannot reach a hypervisor's socket |
| Nova, in `connect_volume` | Not built. A soft reboot starts the domain without that call, and the source of a migration writes the destination's XML |
| [The libvirt hook](libvirt-hook.md), and Nova only for a hot-plug | Chosen. Starts, restores and migrations are the hook's tested paths |

I expected the hot-plug to be `attach --token DOMAIN`, as in the manual. But an instance that boots from a local disk has no token, and an alias admits
only a process that started after its `attach`.

| Option | Result |
|---|---|
| The hook creates an empty token for every domain | Not built. Every start would depend on the host process, and domains that already run would still have none |
| The host admits older processes to an alias | Not built. That rule keeps a previous run's QEMU out |
| At `release`, the hook detaches the token in the XML | Not built. A refused second start of a copied XML would detach the running VM |
| The live XML has `/TOKEN/DISK`, and Nova writes the hook's token file through its privsep daemon | Chosen, for every hot-plug, so that there is one path |

The price is that each XML from which a domain starts must get the alias back. Nova derives three from a hot-plug's: the persistent one, the one after a swap,
and `unrescue.xml`. The hook converts those of migrations and saved images. It now also starts `resume-guests` for a domain without a token.

Nova's disk class knows no Unix sockets. A subclass passed boots and migrations, and failed at the first unplug with a `TypeError`: Nova parses the disk from
libvirt's XML into its own class, and formats it again. The module now wraps that class's method.

## Clones of a volume

Cinder clones volumes, and fencevol clones snapshots. A temporary snapshot for each clone leaves a layer that cannot merge, so a source would be at its limit
of 32 layers after 31 clones. Cinder's image cache clones one volume for every instance.

| Option | Result |
|---|---|
| Keep a snapshot until Cinder next attaches the volume | Not built. A write by `qemu-img` would give later clones old data |
| Reuse it if `written_bytes` of a new one is 0 | Not built. That omits trims |
| Reuse it if `snapshot export --since` of a new one is empty | Chosen. 40 volumes of one image store no byte of their own, and a write, a trim and a revert each cause a new base |

A source that changes between clones still gains a layer each time. Beyond 16 layers the driver makes full copies, which leave none.

## Images

`qemu-img convert` to the NBD socket would need a host on Cinder's machine. `disk import` and `disk export` need only the key, but a sparse raw file. An import
goes to `NAME.import`, which replaces the volume only when it is complete, so a failed reimage keeps the old content.

## Tests

Installing `python3-cinder` brings 188 packages, with `open-iscsi` and its service. `make test` unpacks only the Python packages into the build directory, which
takes 29 s and 259 MB. The services run in a private root, under an overlay in memory, with a network that has only the loopback device.

The real services showed three errors of the drivers: the `TypeError`, an option that `status` lacks, and two keys that `status --json` has only with several pairs.
Two timeouts after a second plug came from the test's guest, whose `dd` could create a regular file in place of the unplugged device.

Not tried: networks, KVM, cold migration between nodes, post-copy, an aborted migration through Nova, AppArmor, several `cinder-volume` services in one
cluster, and other OpenStack releases. The Nova module overrides private methods, so each release needs `make openstack-test`.
