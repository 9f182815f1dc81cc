# A host's memory beyond its cache

## Problem

A host may use its cache and 128 MiB. Earlier runs had shown 211 MiB. `bench/measure_host_memory.py`
repeats their loads, but its 2,400 clients all write at once, and that took 503 MiB. I expected the
copies of writes in flight to dominate. Limiting them changed nothing in the worst case, and
heaptrack showed why:

| At the peak, 2,400 throttled clients | MiB |
|---|---|
| Input of paused NBD streams | 264 |
| Request buffers: 32 MiB and a guarantee for each connection, aligned to pages | 43 to 70 |
| Output buffers of 32 KiB, each with one reply | 35 to 43 |
| The cache's flat table of extents, at a load factor of 0.53 | 34 |
| Locks | 34 |
| Writes in flight, already limited | 10 to 25 |

A stream was meant to stop receiving at 64 KiB while paused, but a multishot receive has emptied the
socket before the cancellation arrives.

## Changes

The peak resident size beyond a cache of 256 MiB, one to three runs each. The steps accumulate; those
in one row were not measured apart. The runs marked * include heaptrack's own memory.

| Step | 40 disks | 2,400 disks |
|---|---|---|
| Start | 190 | 503 |
| All senders of a shard share 2 to 4 windows, recalls included | 183, 186 * | 503, 526 * |
| A budget for local input; locks and extents count toward the cache; one block per connection beyond a reserve; buffers from 4 KiB | 119 | 169 |
| One unaligned buffer pool that keeps 512 KiB of each size, not 4 MiB | 105 | 137 |
| Request buffers of 16 MiB, not 32 | 83, 84 | 126, 127 |
| Buffer sizes with 1/32 of room for a header | 82, 85 | 126, 133 |
| Buffers from 256 bytes; 256 KiB kept of each size | | 122, 128 |
| Receives of 1 KiB under the highest pressure; a reserve of 2 MiB | 78, 79 | 119, 121 |

Counting locks toward the cache makes no lock smaller: 262,144 of them now displace 68 MiB of blocks,
which is 1.7% of the default cache and 27% of one of 256 MiB. It makes the bound independent of
`host.max_locks`, as long as the locks fit in half of the cache. The entries of the extent table
became separate allocations so that they can use the memory of evicted blocks.

The rest at the peak, from `mallinfo2()` and `/proc`: 13 MiB of program text, 7 MiB of shared
mappings, 13 MiB for the 2,400 open disks, about 50 MiB of requests, input and writes in flight, and
up to 30 MiB of free chunks that are too small for a block.

The cost on the data path is below the noise. Host CPU seconds for 1 GiB of sequential transfer, three
alternating runs at a load average of 40 to 75, with other commits between the two builds:

| | Before | After |
|---|---|---|
| First write | 2.9, 2.7, 2.4 | 2.6, 2.5, 2.6 |
| Overwrite | 3.0, 2.5, 2.1 | 2.0, 2.1, 2.1 |
| Read | 2.2, 2.6, 2.2 | 1.6, 1.8, 2.1 |

One earlier pair had the opposite sign for writes: 2.6 and 2.2 before, 3.6 and 2.7 after.

## Not built

| Option | Why not |
|---|---|
| No copy for resending, with copy-on-write of cached blocks | Metadata blocks are changed in place through their pins, and the stream's copy would remain. With the limit it would save about 7 MiB. |
| Shrink the cache when the resident size is too high | Scattered free blocks of 4.1 KiB neither return to the kernel nor hold a large buffer. |
| Single receives for all local streams | Each 16 KiB of a large write would take a loop iteration, also without any pressure. |

## One disk's sequential rate

The host's thread is the limit, with 2 to 3 s of CPU for each GiB on the busy machine, stores in
memory. No item is large, so I changed nothing for it.

| Share of the host thread's samples | Write | Read |
|---|---|---|
| Copies in user space, four to five for each byte | 23% | 29% |
| TCP | 18% | 13% |
| AES-GCM | 15% | 15% |
| The Unix socket | 13% | 14% |
| The cache's tables | 4% | 4% |

A finer stripe over the shards would relieve the targets' threads, but not this one.
