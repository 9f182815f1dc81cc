# K451: A misread at a target's start got its intact store formatted

Found by a core tester, a model. The last section closes it.

**How it showed.** For 2 s at a target's start, each read had another flipped bit. The target formatted its store, and with it the last good copy of a block that was corrupt on the peer.

**Cause.** One read decided that a checkpoint was damaged, and the opener formats a damaged store as soon as the peer serves.

**Fix.** A damaged store is formatted only after its attempts have failed with the same error for 5 s. The errors for superblocks, roots, checkpoint pages and the log now name a checksum of the bytes that were read.
A disk whose wrong bytes vary is therefore never formatted, as with read errors.

**Cost.** The replacement of a damaged store starts at least 5 s later, and for a slow recovery ten times its duration later. If the wrong bytes vary for good, the operator must replace the disk.

**Test.** `StoreFault.MisreadCheckpointRootsDoNotCauseAFormat` in `replication_test` fails without the fix.

## The same wrong bytes for 5 s

They look like stored damage, so such a store was still formatted.

**Fix.** The format no longer depends on telling the two apart. The waiting target answers each hello with `has_damaged_store`. Each primary then reads all blocks of its shard from its disk, repeats the corrupt and
unreadable ones, and sets `is_copy_verified` in its hellos once none is left. The format needs that flag from every shard. A block that is recorded as lost has no bytes, and is skipped. A new primary, or a new process
of the waiting target, starts the verification again. The hellos continue meanwhile, so a store that opens is resynced at once and keeps its copy.

A `ScrubRequest` from the waiting target would have needed no new field. It was not built, because it counts lost blocks as unrepaired, and reads a tenth of the time under load.

**Cost.** One more field in `PeerHello` and in `ReplicaStatus`. The format waits for one read of the peer's data, which overlaps the 5 s. With 400 MiB in memory, on a loaded machine, the pair was redundant 6.8, 7.1 and 7.1 s
after the start, against 6.5, 6.7 and 7.0 s. Larger stores were not measured. With `min_copies = 2`, writes wait that long. A corrupt block on the peer needed the operator before too, but kept one shard out of sync instead of all.
Giving it up now takes two runs of `check --repair --allow-degraded`.

**Tests.** `test_lasting_misread_does_not_destroy_the_last_good_copy` and the three `DamagedStore.*` fail without the fix.

## What remains: only zeros

A disk that returns zeros for its whole size looks like a new one, and is formatted without that verification. One nonzero byte anywhere prevents the format.

The same verification was built for blank disks too, and undone. With a new disk and one corrupt block on the only copy, 0 of 7 shards became redundant, against 6 of 7 without it. Every ordinary replacement of a disk
would also start one read of all data later, and would copy nothing from a failing disk until the operator acts. That endangers all data to protect one block.

`test_store_that_reads_as_zeros_keeps_the_last_good_copy` is the expected failure.

## Closed in 0.3.0

The view records the device, so zeros on it need the verification, and a new device does not; see [store-last-copy](../store-last-copy.md).
`test_store_that_reads_as_zeros_keeps_the_last_good_copy` replaces the expected failure.
