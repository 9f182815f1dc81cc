# Stale clients, attachments and application locks

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## Stale clients

QEMU reconnects by itself and does not resend acknowledged writes. A client that may have lost such
writes, or whose VM may already run elsewhere, is therefore **stale** for that disk: its open
connections answer `EIO`, and its reconnects are refused. Restart the client; a new process is
served at once, unless it has an ancestor that ignores the [loss of a lock](#lock-loss).

The table is for plain export names; [attachments](../../docs/reference/attachments.md#failures) have their own.

| Event while the process has the disk open | The process |
|---|---|
| The host is fenced, or the host process crashes | is stale |
| The host process stops cleanly (SIGTERM), and no other host opens the disk until it is back | continues |
| The same, but another host opens the disk meanwhile | is stale |
| The same, but an operator runs `host fence` | is stale |
| A clean stop is abandoned because nothing can commit, after the disk was flushed under a lease | continues, unless another host opens the disk. The disk is not reserved |
| A clean stop without a lease is abandoned after its first 60 s, for a second SIGTERM or a fence | continues if each write that was acknowledged to it is committed, no other host has opened the disk since it did, and on a shared disk no write is unanswered. The disk is not reserved |
| A clean stop takes a [lock](#locks) of any disk from it or from an ancestor | is stale, because it could repeat its writes after the next grant |
| A clean stop ends its connection to a shared disk, after 2 s, with a write unanswered. For a known proxy that has written, any unread reply counts | is stale, because it would repeat that write over newer data |
| The host learns of its fence before a clean stop has timed out, and before the disk is flushed and reserved | is stale |
| The host [loses its registry](#a-lost-registry) | is stale for every disk |
| It is a VM that has not written its [single-writer](disks.md#the-single-writer-policy) disk, and a newer client on any host writes | is stale |
| Its first write to such a disk follows [outdated reads](disks.md#outdated-reads), or waits for a writer that writes again | is stale |
| The client disconnects, and the host's flush completes | is forgotten |

If the registry is full, the process with the most stale records becomes stale for every disk. A stale process is also refused for a new disk that has taken the old disk's name.

QEMU reconnects only for its next request. A host that stops cleanly therefore *reserves* its clients'
disks in the volume. After the restart it opens them again itself, before it counts as ready, and keeps each one open until the
client reconnects or exits. A disk stays reserved while its metadata cannot be read. The table then applies as if the client were connected. Neither a reserved
nor an open disk can be deleted, shrunk or renamed. `disk info` lists the hosts under `suspended on` and
`open on`. If a stopped host is gone permanently, `fencevol host fence NODE` ends its reservations and makes
its clients stale, also after it was removed from the configuration. A host that stops with more than 500
open disks reserves every disk.

For a VM or `qemu-storage-daemon`, the host keeps the disk open until the process exits, because any later connection may be a second block node.
So run `fencevol disk release NAME` after the hot-unplug of a disk that was attached during a restart of the host. It closes the disk for all clients that are not connected, also
beyond the next restart of their host. A VM counts as connected once its connection has written. A released client that still uses the disk, or attaches it again, continues at its next request, unless
another host has opened the disk meanwhile, or the disk has been shrunk.
A client whose last connection was made after the restart, wrote, and closed is forgotten instead, even if it has become stale since. It can attach the disk again, so do not release a disk that another of its block nodes still uses.

Limits of plain export names:

- A client is identified by the pid of `SO_PEERCRED` and its start time. The process that calls
  `connect` must be the one that does the I/O. A client outside
  the host's PID namespace and its descendants has no pid, and is refused.
- Each host knows only its own clients, so in a local cluster a stale process can still connect to another host's socket. QEMU's programs
  other than `qemu-img` cannot: a host refuses them a disk for which they have a record in the registry file of another configured host on its machine. A host with a new `name` is another host, so stop its clients before you rename it.
- Only a process's first connection to a disk counts as an open, so the hosts that share a disk can
  restart cleanly in any order.

### Proxies and block servers

The process of a proxy or block server does not identify its clients. These programs can therefore only read through a plain export name, and need
an [attachment](../../docs/reference/attachments.md) to write: `socat`, `nc`, `ssh`, `sshd`, `haproxy`, `systemd-socket-proxyd`, `nbd-client`, `qemu-storage-daemon`, `qemu-nbd` and `nbdkit`.

They are *write-through*: each write is committed before its reply, because a guest's flush may arrive through another process, or not at all. So is every
process that was forked without an `exec`, except QEMU's programs and `fio`, because it may be an unknown proxy.

### A lost registry

A host keeps its records in memory, and passes them on to its next process in the file `clients` of its
runtime directory. Before a client's first request, it also commits a summary to the volume: the kernel's
boot id, the file's revision, and the client processes. A starting host compares the two.

| The file is deleted, truncated, damaged or replaced by an older one | Result |
|---|---|
| While the host runs, and a client opens or closes a disk afterwards, or the host stops cleanly | None. The host has written the file again |
| Otherwise, or `runtime_directory` changes | The summary's processes are stale for every disk, and `events` reports it. Other processes are served |
| By a reboot | None. The clients have ended too |

The summary lists the 256 newest client processes, and covers any further ones by their start time. If the
summary is unreliable as well (after a `force` that may have lost writes), or if its block is lost on both targets, every process that is older than
the host process is stale. While that block is only unavailable, opens and a clean stop wait.

### Registry format

The file starts with a page that holds the kernel's boot id. Integers are little endian.

| Part | Fields |
|---|---|
| Header | magic `FVCLIENT` (8), version 4 (4), payload size (4), CRC-64 of the payload (8) |
| Payload | `RegistrySnapshot` of `src/host/nbd/registry_file.h`: cluster identifier, host name, revision (host epoch, sequence), untrusted processes, up to 16,384 records, and the attachments |

A record's state is 1 open, 2 suspended by a clean stop, 3 stale, or 4 suspended and released, plus 256 if `disk release` may forget it. A starting host turns every open
record into a stale one, and drops those of exited processes. A file of an earlier version counts as lost.
The file has room for all of its records to become suspended, so a full file system does not fail a clean stop.

## Migration

```text
new=$(fencevol attach --socket $destination_socket --from $old root data)

# Start the destination's QEMU with /$new/root and /$new/data, and migrate.
fencevol handover --socket $destination_socket $new
fencevol detach --socket $source_socket $old
```

A disk is handed over by `handover`, by the successor's first write to it, or by the owner's `detach`,
whichever comes first. Until then the source can still write, so run `handover` before the guest
continues if anything could resume the source. To abort a migration, detach the successor.

A handover and a successor's flush commit the owner's writes. If the owner's host has crashed or was
fenced, they make the successor stale instead, because the guest may rely on a lost write. A
successor's reads do not test that. QEMU flushes before the switchover; for a source that does not, run
`handover` before the guest reads.

### Migration from a plain name

A successor of `--from plain` becomes stale if a client other than its source writes. Its source is
the connected writer, or else the only other client. Once that writer has disconnected, the successor's
token can itself be named by `--from`, or after its `detach` by `--after`. If the source's host
crashes or is fenced while that writer is connected, the successor becomes stale, as an owner's does.
`--from plain` is refused if a plain client was the last writer and no plain client remains.

`--from plain` does not name its source, so it is also refused if any plain client of the disk may be stale:
after a crash or fence of a host that has had one, after `attach --force`, or after a repair of the disk's header.
`fencevol`, `qemu-img` and `nbdcopy` do not count. Stop every VM that has used the disk since before that event.
For a VM that was started after it, add `--trust-source`. The disk keeps that confirmation, so this prepares it for the [libvirt hook](../../docs/guide/libvirt.md):

```text
fencevol detach --socket $socket $(fencevol attach --socket $socket --from plain --trust-source root)
```

## Shared and read-only disks

Any number of attachments can write a shared disk, so `--force` has no
effect on it. For a shared or read-only attachment, `--from TOKEN` only requires that `TOKEN` is not
stale and that its host runs. The new attachment is of the same kind. On a shared disk it has a
handover, as a successor does, and becomes stale if `TOKEN`'s host crashes or is fenced before that.
`TOKEN` can still write afterwards. After `--from plain`, that holds for every host that has had a plain client of the disk,
so run `handover` even if the guest is idle.

## Implementation

The header of a single-writer disk names its owner and successor, and so decides who may write. An
attachment is **live** while it holds its claim, an advisory lock that a fence removes, or while its
cleanly stopped host has a reservation for it. Each transition takes its claim, tests the others,
updates the header if that is unchanged, and probes the hosts that have the disk open. Those hosts
answer once their displaced clients are drained and their writes are committed. A handover starts with
one more probe, which commits the owner's writes, and tests the owner's claim only afterwards.
An owner that resumes after a fence updates the header too, so that an `attach` which found it dead tests again.
`models/attachments.pml`, `models/resumption.pml` and `models/crash_drain.pml` check these rules for the tokens of a single-writer disk.

| Where | Content |
|---|---|
| Disk header (`AttachmentRecord`; required feature bit 1) | Token, attachment id and host of the owner and the successor; whether the owner has detached; the tokens that `--after` accepts, and the volume epoch of their detaches; a plain source, and whether it may have uncommitted writes; a count of shrinks and policy changes; the source and successor of each migration of a shared disk |
| Disk header (`PlainHostRecord`) | Each host that has had a plain client, with the last such epoch |
| `tokens` in the host's runtime directory | Each token's alias and creation time, the pair of each of its disks, and the disk names that it has detached |
| Client registry of each pair | Each attachment's state: open, suspended or stale; whether it is write-through, and whether its client may run under a lock |
| Crash log of each pair | Each shard's primary and sequences; the uncommitted data blocks, zero requests, metadata writes and journal blocks, with checksums |

The commands use the private NBD option `0x46560010`, which `src/protocol/attachment_wire.h` defines.
`src/client/attachment_client.h` is its C++ client.

## Locks

| Property | Behaviour |
|---|---|
| Scope | A byte range of one disk. Advisory: it excludes other locks, not I/O |
| Order | First in, first out among conflicting requests, so readers cannot starve a writer. A waiter keeps its position across a reconnect of its host, but can be passed while that is disconnected. A failover of shard 0 keeps the holders, and requeues the waiters as their hosts reconnect |
| Recursion | None. Two locks of one handle conflict like any others. Deadlocks are not detected |
| Unlock | Waits for the writes that any client of the disk has started on that host, commits the disk's dirty blocks there, then releases. A write has started once the host has read its header. If its client then stalls for 2 to 4 s, that write fails with `EIO`. Requests that a disconnected or killed client has left in its socket are discarded. On other disks it waits for the started writes of clients that have disconnected or been killed, and at a clean stop of all. It cancels the rest of the trims and write-zeroes of a client that has ended without `DISC`. A try-lock that starts afterwards, on any host, finds the lock gone |
| Client exits | The same, after its started requests have completed, and after the other holders of that host that are exiting, such as a nested `fencevol lock`, have closed their sockets. A conflicting try-lock of a handle that was opened after the exit waits for this release. If a forked child keeps the socket open, the host notices the exit within 1 s and waits for the promise to end, and so do new opens of the disk |
| Host stops cleanly | The client loses the lock. The host commits, and releases it when the promise ends. The holder and its descendants become, for each disk that they have open, [stale](#stale-clients) |
| Host is fenced | The client loses the lock, may lose its unflushed writes, and is [stale](#stale-clients) |
| Client is [stale](#stale-clients) | It is granted no lock. Its unlock fails, and releases the lock |
| Limit | 256 held or waiting locks per handle |

A host is never fenced for how long an application holds or waits for a lock. A waiter does make
the holder's host count as awaited: if that host is also silent, or cannot reach the primary of shard
0, it is fenced after `fence_timeout` instead of `idle_fence_timeout`.

### Lock tokens

Write under a lock through the holder's own handle, or through the lock's token. The export name `/TOKEN/DISK` opens any disk of the lock's
[pair](../../docs/guide/pairs.md), on the lock's host, from any process. The rules of a plain name apply to it otherwise.

| Holder | Token |
|---|---|
| `fencevol lock` | Its command gets `FENCEVOL_TOKEN`, and the host's socket in `FENCEVOL_SOCKET`. `fencevol lock`, `bit` and `compare-and-write` use an inherited token on that host |
| `libfencevol` | `char token[FENCEVOL_TOKEN_SIZE]; fencevol_get_lock_token(disk, lock, token);` |

When the lock ends, the host closes the token's connections and refuses new ones. Unless it has crashed or is fenced, it commits their writes before the
next grant. None of them lands afterwards. A lock that was taken through such a connection ends with the outer one.

Each pair fences a host independently, so a lock cannot protect a disk of another pair. While a process holds a lock, its host refuses its writes to other
pairs, and those through the connections that its descendants open meanwhile.

### Lock loss

A host cannot tell its clients that it is paused, so it tells them in advance how long it can vouch
for their locks. This **promise** is a time on `CLOCK_BOOTTIME`: the end of the host's lease less a
margin of `lease_timeout / 10` (100 ms). It comes with the grant, and again as the lease is renewed.
While the monitors grant a far shorter lease than the host's setting, the margin is at most half of that lease.

- **No other client obtains a conflicting lock before the promise and the margin have ended**, unless
  the holder unlocks or closes. `host fence` and a clean stop wait for that too.
- The library reports the loss when the promise ends, or at once if the host closes the socket, as
  it does when it is killed, stopped or fenced. The descriptor of `fencevol_get_loss_descriptor`
  becomes readable, and every call on the handle returns `FENCEVOL_ERROR_LOCK_LOST`.
  If the process was itself paused until that time with a call running, or for over 1 s, the library first waits up to 1 s for a current promise.
- Writes to the volume through the holder's host never land after the next grant, even if the
  application ignores the loss. [lock-protection](../lock-protection.md) has the rules for its other connections and its descendants.
  A process whose parent has exited remains a descendant in two cases, while the holder has held some lock ever since:
  for a connection that it had opened before, and for the lock's own disk if it was started under the lock.
  For the second, the holder must be in the host's PID namespace, and the process must keep its inherited soft `RLIMIT_LOCKS`. The library sets that limit, which Linux does not enforce, while it holds a lock.
  The margin matters for other effects. A process that is itself
  paused can overrun it, so call `fencevol_check_locks` just before such an effect.
- Once a restart or fence has taken a lock, the host also refuses every open of any disk by the holder and its descendants.
  That lasts until the holder closes the handle, unlocks all its locks or exits. What they write after that is not under the lock.
  The library marks a holder by a file lock on the directory of the host's socket, so this needs read access to that directory.

A host without a lease, or paused, for about 0.8 s therefore costs its applications their locks,
even if it is not fenced. That includes a loss of monitor quorum. Such a lock stays taken until the
handle is closed or the host is fenced. A target failover or one lost monitor costs no lock.

`fencevol lock` runs its command in a new process group, and kills that group with SIGKILL at a
loss and when the command exits. If `fencevol` is killed, the kernel kills the group before it closes
the socket. The commands of nested `fencevol lock` processes, on any host, are killed with the group.
The release waits for their started writes on the hosts of those locks, or for the fence of such a host. So does a release by the fence of the outer lock's own host, and so do the first grants after a failover of shard 0. A process that leaves the group or changes its user escapes this, and `fencevol` cannot
act while it is stopped by SIGSTOP. Ctrl-Z has no effect. A command that reads the terminal gets it once `fencevol` is in the foreground.

Pid 1 of a PID namespace ignores that signal of the kernel. A child named `lock-guard` therefore keeps the socket open until it has
killed the group itself. If the guard is killed too, the namespace survives and can have effects outside the volume. But the token ends, and every host of the machine disconnects its processes before the
next grant, and refuses their opens. The hosts recognize it by the soft `RLIMIT_RSS` of its pid 1, which `fencevol lock` sets and Linux does not enforce; do not change that limit.
The release therefore also waits for the hosts that such a namespace uses.
