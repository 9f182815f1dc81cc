# K1223: The only current store is destroyed after the deletion of both its names

Recorded as a limit of [the second link](../store-last-copy.md) by a model developer. It is open.

**Symptom.** The peer is down, and `STORE_PATH` and `STORE_PATH.link` are both deleted, as by `rm -r` of their directory. The target stops acknowledging writes and says so. SIGKILL or a reboot then destroys the data.

**Why no fix is complete.** The deletion is durable before any program can learn of it, and ext4 frees an orphan at the next mount. A power cut at that instant leaves nothing, whatever the target would have done.
So a fix can only shorten the time in which the operator must [copy the open file](../../docs/guide/disaster-recovery.md#a-store-was-deleted).

**Attempts.** As root, on ext4 and Linux 7.3, with an open file of 256 MiB that had no name:

| Attempt | Result |
|---|---|
| `linkat` of `/proc/self/fd/N` with `AT_SYMLINK_FOLLOW` | `ENOENT` |
| `linkat` of the descriptor with `AT_EMPTY_PATH` | `ENOENT` |
| Create the store with `O_TMPFILE`, which may be linked without a name | The first link succeeds, and one after its deletion fails with `ENOENT` |
| `FICLONE` to a new file | `EOPNOTSUPP`. XFS and Btrfs have it |
| `copy_file_range` and `fsync` | 0.7 s on a busy drive, which is about 45 minutes for each TB |

Only the copy works, and it was not made automatic. It needs free space of the store's size, which a drive that was sized for its store lacks, and would take that space from a monitor's state on the same file system.
The store must not be written meanwhile, which would also hold up a resync of the peer, the usual way to save the data.
A further link only moves the limit to its own deletion, and an append-only directory needs a capability that the unit lacks. A store on a block device has no name to delete.

**Test.** `test_only_current_store_outlasts_the_deletion_of_both_names` is the expected failure.
