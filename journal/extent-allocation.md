# Extent allocation, the catalog and the online check

The alternatives below were rejected by reasoning; only the chosen designs were built and measured.

## Reservations

**Problem.** A first write may cost no round trip, so extents are reserved, zeroed and locked ahead.
But reserved extents must not cause a false `ENOSPC`, and those of a dead host must come back.

| option | why not |
|---|---|
| One list per host, pinned for the epoch | Nobody else can read it (the check) or take from it (a full volume) without a new message type. |
| One list per host, not pinned | A zero that is still in flight can land after another host has taken the extent and written to it. Pinning the list while zeroing prevents that, but then stalls every first write for two commits. |
| One block per batch, two batches per shard (chosen) | |

A batch is pinned from its reservation until it is zeroed, while the other serves first writes. One
function then returns a batch in all four cases: a dead host, an earlier epoch, a clean leave, and
another host's need on a full volume. A first sketch gave each waiting write a claim on a reserved
extent; a write that waited for a dead host's map lock would then have blocked that batch's refill.
The extent is now chosen only once the map is pinned.

`ENOSPC` needs a proof, because an extent can move from a batch that is not yet read to a bitmap that
already was. The scan reads the bitmaps, the batches and the bitmaps again, and reports a full volume
only if no bitmap version changed. Hosts that compete for the last extents back off randomly.

A bitmap block has 8,192 bits and not the 32,576 that fit: an 8 TiB volume then has 256 groups per
shard, one for each of 256 hosts, where full blocks would give 65.

## Catalog

Entries (name, id, size) are stored in the hash buckets, so a listing reads about 256 blocks and not
one header per disk. The state of an unfinished delete or shrink is in the entry as well. A single
"pending operation" in the root was simpler, but would have serialized all deletes of the cluster.

## Check

Pinning all bitmaps during the scan would violate the lock order and stop allocation. Retrying until
the bitmap versions are stable never ends while hosts allocate. Instead each bitmap counts its frees:
without a free, extents only move from free to reserved to mapped, and a scan in that order is exact.
With this rule removed, the crash test reports a false problem at seed 1.

## Measured

Real processes, 64 hosts, 8 TiB volume, default settings except a 256 MiB cache. One run each, on 32
cores that compilers kept saturated (load average 29 to 54), so these are upper bounds.

| operation | time |
|---|---|
| `disk create`, 2,400 names | 0.35 s |
| `disk create`, 21,600 more | 2.5 s |
| `disk list`, 24,000 disks | 0.10 s |
| opening 2,400 disks from 64 hosts (the generator's open phase) | 1.6 s |
| prefill of 509,000 extents | 13.5 s |
| `check`, 509,000 extents, with the replica comparison | 1.0 s |
| `check`, 26,400 disks and 134,000 extents | 1.8 s |
| median write, first / all, at 10,000 ops/s | 0.186 ms / 0.148 ms |

During that prefill the hosts used under 3 cores together. A first write ran through about ten
coroutine frames then; metadata-contention.md has the synchronous path that replaced them.

## The long stall at the end of the prefill

Two full-size runs on a busy machine ended their prefill with no bulk transfer and a longest stall
that grew to 11 s and 18 s. Wrong guess: a lost wake-up, ended by the 30 s `idle_pool_timeout`.

The stalled requests were the prefill's final flushes. The generator counts a byte when its write is
acknowledged, which is when it enters a host's cache, and the first 4 s had filled those caches with
about 4 GB.

| run | rate once the caches were full | 8.6 GB at that rate | measured prefill |
|---|---|---|---|
| `host-killed` | about 255 MB/s | 34 s | 38 s |
| `host-paused` | about 150 MB/s | 57 s | 57 s |

`fencevol status` confirmed it with 4 hosts and 512 MiB, and with 64 hosts and 1 GiB: during the
stall the hosts' dirty bytes fell, and the targets' data rose, in every sample (440, 144 and 9 MiB
dirty with 64 hosts), and the stall ended when they reached zero. Both small runs had
`host.dirty_timeout` at 1 h on every host and lasted under 10 s, so neither the checkpoint timer nor
`idle_pool_timeout` ended a wait. The generator now shows these flushes as the phase `write-back`.
