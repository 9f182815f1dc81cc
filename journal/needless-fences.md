# Waits for a silent host that holds nothing of use

## Problem

A host that another one waits for is fenced after 1.5 s, which fails or suspends its VMs. Four kinds of wait had no need:

| Wait | How it showed |
|---|---|
| A host kept the locks of every disk that it had ever used | A disk that had migrated away stalled for 1.5 s when its former host paused |
| An open probed every host with the disk open | `qemu-img info` of a common template got a paused reader fenced |
| A bitmap search that had lost its race stayed queued | By reading: its request made the bitmap's holder awaited |
| One host with a lease counted as proof of a healthy cluster | Unequal CPU starvation fenced healthy hosts |

## Decisions

**Locks leave with the disk.** `DiskLockReleaser` walks the map blocks that the host has used, and releases the extents' locks 64 at a time, every 200 µs.
It starts at a takeover, or 1 s after the last close, because QEMU opens a disk twice. The master does not know which extents belong to a disk,
so a recall of a whole disk would need an index on the targets. That was not built.

**Opens probe only writers.** A host takes the advisory lock `writable_disk` before a client's first modification. A first write of a client that has closed its
connection could then follow an open that skipped its host (I7), so the master sends a notice before the grant, and the host cancels that write.
`models/open_probe.pml` verifies this in 942 states, and fails without each of its three rules.

**Many late hosts extend the timeout.** Heartbeats carry the sender's longest scheduling delay. One late host extends nothing, since it may be the failing one.

## Measurements

All ran on a machine with a load average of 65 to 150 on 32 cores, with the stores in memory. "Before" is dcf1a0e7.

| Case | Before | After |
|---|---|---|
| 64 hosts. A disk with 1,000 written extents migrates, and its source pauses 0.2 s later. Longest FUA write to those extents, three alternating runs | 1,538, 1,431, 1,502 ms; one fence each | 6.6, 5.2, 9.0 ms; no fence |
| Six hosts with niceness 0 to 19 share one CPU with up to 32 busy loops, after a freeze of 3 s | A fence in the first round of 1 run | None in three rounds of 2 runs |
| `fleet` at scale 16, one run of 6 s: migration pause p99 | 11.0 ms | 10.9 ms |
| `fleet-evacuation`, the same: evacuation pause p99 | 46 ms | 63 ms |
| `fleet-boot`, the same: open p99 | 56 ms | 65 ms |

The fleet runs had up to 12 cores of steal time and few migrations, so they prove nothing. In two runs of `bench/measure_attachments.py`, the median pause
was 9.8 and 12.2 ms for one disk, and 36.7 and 27.0 ms for 38; the maxima were 71 and 82 ms. In three more, at a load average of 70, the medians were 5.0 to 7.5 and 16 to 23 ms,
and the maxima 12 to 36 and 28 to 48 ms. One disk thus misses its 10 ms in the tail. The release in bulk does not shorten the pause itself,
which consists of the header's recalls, two probes and their commits. It saves the destination one callback for each extent afterwards.

## Wrong guesses

- The scenario `host-stopped` was expected to show the stall. It met its 50 ms before and after (27 to 37 ms, and 16 to 20), because no disk migrates to its
  stopped host, and so none leaves it.
- A test of a lost catalog page failed in a third of its runs, which looked like a lock that was kept. It failed before too, apparently because
  a host's catalog scan repaired the first copy while the test still searched for the second. With both flips together, 18 of 18 runs passed.

## Not done

- [K56](bugs/K56-listing-fences-paused-host.md): a trim could zero the extent and free it later. That free would outlive the client's handle, and would have to exclude snapshots and deletions.
- [K287](bugs/K287-unlock-waits-for-an-unrelated-client.md): an unlock could cancel an ended client's write that waits for a cache lock. First writes and direct writes would still delay it.
