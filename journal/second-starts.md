# Second starts

## Problem

With default options, a PostgreSQL guest that was started twice lost 2,198 of 3,878 acknowledged commits.
So the [single-writer policy](single-writer.md) became the default. Under it, a second start still took the
disk from an idle or paused VM, because its first write looks like that of a migration's destination.

## What QEMU sends

QEMU 7.2 with `-trace nbd_send_request` and a Linux guest, as offset+length. The raw rows were the same with
write-back, write-through and `cache.direct`, on the same host and on another.

| Event | raw | qcow2 | luks |
|---|---|---|---|
| Start, with or without `-incoming` | The same three options, then 0+512 | Header, L1 and refcount tables, extensions, an L2 table if there is one | Header, key slot, the guest's first sector |
| Boot | 0+512, then 4 KiB at 0, 4096 and 12288 | Nothing for unallocated clusters | As raw, at the payload's offset |
| A migrated guest rescans its partitions | The same three reads of 4 KiB | An L2 table | As raw |
| Source at the end of a migration, idle or not | 2 flushes, also with `cache.no-flush` on the NBD node | Dirty metadata, flushes | 2 flushes |
| `stop` | 2 flushes | 2 flushes | 2 flushes |
| Destination at the end of a migration | Nothing | Header and tables again | Nothing |
| Either side of a migration that is cancelled early | Nothing | Nothing | Nothing |

Wrong guess: that an idle source sends no flush. It does, even if nothing was written since its last one.

## Options

Only the last was built.

| Criterion for a second start | Why not, or why |
|---|---|
| The reads of a boot | A migrated guest can send the same ones before its first write, and would be refused |
| The older writer has not flushed since the newer one's open | Any fsync or pause defeats it. It would refuse a hypervisor that skips a needless flush |
| A command that announces each migration | libvirt would need a hook, and a migration without it would be refused |
| A QEMU whose command line lacks `-incoming` | QEMU itself refuses `migrate-incoming` then, so no migration is affected. It is known at the open, before the duplicate joins the network |

The host already identified clients through `/proc`. A program that it does not know keeps the takeover, so
the command line decides only which of two clients continues. `qemu-io` stays unknown on purpose: it is the usual
way to rehearse a migration. The read of `/proc/PID/cmdline`, once for each connection, takes the client's
memory map lock on the host's loop; no stall was seen.

## Finding the other client

| Option | Why not, or why |
|---|---|
| A flag in the disk's header | It needs a commit at each close, and a cleanup after each fence |
| An answer in the probe | It changes the messages and the lock master |
| An advisory lock on the byte of the client's open number | Built. Failover and fencing already handle it, and one try-lock tests all older clients |

It costs one message for each writer, which nobody waits for. Requests do the same work as before under both
policies: a write tests one flag and counts itself, and a read after the first write tests one field.

## Other silent errors of this kind

| Path | Result |
|---|---|
| An idle VM that has just migrated has never written. It was displaced without becoming stale, and went on reading another guest's changes | A VM holds a claim from its open, and becomes stale as a writer does |
| Two VMs start before either writes, and the newer one reads the older one's changes | The newer one becomes stale at the older one's first write |
| `qemu-img convert` and `nbdcopy` of a busy disk succeeded with an image of no instant | They already committed a read barrier, so the writer's next write now makes them stale |
| A `luks` migration was refused if the guest changed its first sector | A VM's first read of 512 bytes is QEMU's geometry probe, and is not tracked |
| A stale VM could migrate, and so become a new process | Not so: QEMU fails the migration at the source's flush. A test now covers it |

Dropping the validation of reads for every QEMU with `-incoming` was rejected: the option stays on the command
line for the VM's life, so a later hot-plug would lose that protection.

## The benchmark

Its migrations closed the source before the destination wrote, so they hardly ever superseded a client. When
the write won that race, the whole benchmark process would have been stale for that disk on that host. Each
destination now connects through a child process, and the source stays connected for the takeover.
