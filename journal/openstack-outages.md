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

## A swap whose pivot is unconfirmed

Between the request for a pivot and Nova's record, only the running QEMU knows which disk is current (K1181, K1182, K1494).

| Option | Result |
|---|---|
| Compare the domain's XML with Nova's records | Was the fix of K1181. The domain is transient during the copy, so a stop removes the evidence: 4 of 4 runs reverted the volume |
| Define transient domains at the start of nova-compute | Not built. The domain can stop before that, and an evacuation cannot see it |
| A file on the node | Not built. An evacuation cannot see it |
| A mark in the instance's metadata | Not built. The driver is not told when Nova has recorded the swap, so it could not remove the mark |
| **A mark in the old volume's connection information** | Chosen. Nova's record of the swap overwrites that field in the same write, and so does the operator's repair |

The mark is written after the copy, so a crash during a long copy blocks nothing. The driver has its own copy of Nova's short sequence, because that one has no
step between the copy and the pivot, and restores the old definition after any error.

A restarted libvirtd is believed only if it lists the new source. It saves the request after it has sent it to QEMU, so it could take a completed pivot for a
cancelled job. This comes from a model's recollection of libvirt's code, and was not reproduced. That case keeps the mark.

## A reimage of a volume with snapshots

| Option | Result |
|---|---|
| Write the image into the disk | Not built. It is not atomic, and `disk import` cannot overwrite |
| Import it as a difference to a temporary snapshot | Not built. It is atomic and keeps dirty bitmaps, but needs a new command, two free layers, and zeros for all old data |
| **Rename the old disk, and then the new one** | Chosen. It uses only existing commands. Both names have the attempt's ID, so their coexistence is the commit record |

The periodic task completes renames and deletions without a lock, because two back ends can share a cluster. It must not delete a former disk: after a lost
answer, the foreground would repeat the first rename, now on the new content. So only the operation itself marks a former disk as deleted.
