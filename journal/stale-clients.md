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
