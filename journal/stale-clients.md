# Recognizing clients that lost writes

## Problem

NBD has no session identifier, and QEMU reconnects without being asked to. It resends unanswered
requests only. After a host crash, the guest's next flush would succeed although the writes before
it are gone (P7). After fencing, the old QEMU could write to a disk whose VM runs elsewhere.

## Options

These were decided by reasoning about failure cases; none has a measurable cost on the data path.

| Option | Why not |
|---|---|
| Refuse the disk to everyone until an operator clears it | A VM could not be restarted automatically, which is the purpose of fencing. |
| Keep the dirty cache in shared memory across a crash | Helps only if the restart is faster than fencing, and the next process would trust the memory of a crashed one. |
| Record clients in a file on disk | A sync for each open, and the records are useless after a reboot, which ends the clients too. |
| Record only clients with unflushed writes | A store on the write path, and it misses the idle VM that was restarted elsewhere. |
| **Record (pid, start time, disk) in mapped memory at open** | Chosen. One 40-byte slot per open; the state word is stored last. |

## Details that the first sketch had wrong

- **A clean restart cannot be judged at the start of the new process.** An idle QEMU reconnects only
  at its next request, possibly hours later. The slot therefore keeps the disk's open count, and the
  reconnect compares it with the count of the last open by another host. Asking "does another host
  have it open?" fails both ways: it refuses an OCFS2 node whose peers never left, and admits a VM
  whose successor has come and gone.
- **The comparison runs before the open, too.** With only the check after it, every retry of a stale
  QEMU would count as an open and make the suspended clients of other hosts stale.
- **The disk identifier alone is not enough.** A client reconnects by name. If the disk is deleted and
  the name reused, the old QEMU would write to another tenant's disk. The slot holds a checksum of
  the name as well.
- **A peer without a pid is refused.** One shared "unknown" identity would be safe too, but it never
  exits, so after one crash no such client could open that disk until a reboot.
- **A fenced host keeps its connections and answers EIO.** Closing them would make a QEMU with
  `reconnect-delay` hang for that delay before the guest learns anything.

## A cost of the first version

Clients that share a disk across hosts make each other stale if two of those hosts are stopped at
the same time, because the first reconnect is a foreign open for the second. A reconnect therefore no
longer counts as an open; see review.md.

## A disk that is unplugged before the reconnect

After a clean restart the host keeps a disk open until its client reconnects or exits. A reading of the
code suggested that a hot-unplug does neither. The first attempt to reproduce it failed: `blockdev-del`
sends a flush, and with `reconnect-delay=60` QEMU 7.2 reconnects for it and then disconnects properly.
With `reconnect-delay=0`, which is all that libvirt 9.0 can set, the disk stayed open in 3 of 3 tries, and
so did a read-only one. It could not be deleted until the VM stopped.

| Option | Why not, or why |
|---|---|
| Close after a timeout | An idle VM would lose its protection against deletion, and be made stale by its own migration |
| Look for the dead socket in `/proc/PID/fd` | Needs a capability that the host lacks, and QEMU also closes that socket when a request fails |
| Let `delete` override a disconnected client | Deletes the disk of a running, idle VM |
| A command, `disk release` | Only the operator knows. Chosen |

The command suspends the client again, as the clean stop did, instead of forgetting it or making it stale.
A wrong release therefore costs nothing unless another host opens the disk, and I6 needs no new case. A
client that reconnects during the release must not be suspended at its later disconnect; that race has a
test of its own.
