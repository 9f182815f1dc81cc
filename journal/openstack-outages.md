# OpenStack under outages

K940 to K945 had one cause: each operation was a sequence of commands that assumed that all of them succeed. The rule is now that an operation has a point of
no return, after which it does not fail, and that the remaining work can be computed from the state alone.

## Nova

| Option | Result |
|---|---|
| Retry `detach ALIAS DISK` in the background | Not built. A late retry can end the attachment of the next run or hot-plug, and a restart of Nova forgets it |
| Skip the detach if the hook has recorded a reason | Was in the code briefly. It leaves a window before the hook writes its file, in which a plain detach makes a migration's destination stale |
| **Compare the host's attachments with the live XML** | Chosen. It has no state, so the same function runs after an unplug, a swap, a failed plug and a restart. It leaves a stopped domain's token to the hook |

A first guess was that only the detach can fail after a pivot. Nova's calls to Cinder can too (K1180).

## A reimage of a volume with snapshots

| Option | Result |
|---|---|
| Write the image into the disk | Not built. It is not atomic, and `disk import` cannot overwrite |
| Import it as a difference to a temporary snapshot | Not built. It is atomic and keeps dirty bitmaps, but needs a new command, two free layers, and zeros for all old data |
| **Rename the old disk, and then the new one** | Chosen. It uses only existing commands. Both names have the attempt's ID, so their coexistence is the commit record |

The periodic task completes renames and deletions without a lock, because two back ends can share a cluster. It must not delete a former disk: after a lost
answer, the foreground would repeat the first rename, now on the new content. So only the operation itself marks a former disk as deleted.
