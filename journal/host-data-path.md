# A host's CPU time for each request

## Problem

In `fleet`, hosts used 9.1 cores where a skeleton without locks, cache or mapping used 5.7. A host serves 2,300 requests
per second, so it sleeps before nearly each one and runs it with cold processor caches. No function of its own has 2% of its time.

## Method

Stores were in memory, on 4 or 8 cores of a machine with a load average of 60 to 150, and runs lasted 3 to 6 s. Tails mean nothing there.
For `fleet`, one cluster of 2 hosts for each variant ran at the same time, so that all saw the same noise. That resolves about 3%.
The runs on one disk alternated. No comparison has been repeated at full size.

## The fleet

Microseconds of host CPU time for each operation. The rows are separate series.

| Change | Without | With | Gain |
|---|---|---|---|
| Cached requests end while their header is parsed | 30.4, 29.3, 30.3 | 26.1, 29.2, 29.3 | 0 to 14% |
| Huge pages for the heap | 29.7, 29.8, 29.9 | the same runs | 2 to 12% |
| Huge pages for the code | 28.5, 29.2, 31.8 | the same runs | 0 to 8% |
| The same, as a prototype | 35.5, 33.9, 35.8 | 34.2, 32.8, 34.1 | 4% |
| That, and OpenSSL and liburing linked statically | the same runs | 32.2, 31.8, 33.8 | 7%. Not chosen: each update of OpenSSL would need a release |
| Everything since `328edd5`, with the new cipher but without the crash log | 41.5, 41.6, 37.1 | 33.9, 32.9, 33.7 | 9 to 21% |

With 8 cores for the 8 hosts, the first three changes made no visible difference: they help only where hosts share cores. The block pool and the
unchanged eviction lists have no switch, and were not measured apart; they are part of the last row.

A host makes 2.6 system calls and 1.2 context switches for each operation. That is the protocol's minimum of one wait and one send for each
request, flush and commit. Allocation is below 2% of its time, and the lookups of mapping, lock and block together are 5%, so they were not merged.
The kernel has 44% and TLS 11%.

## Huge pages can stall the loop

The block pool first touched its huge pages on the event loop. A separate program measured 0.25 ms for most such accesses, but 4 and 9 ms for 2 of 40.
That is a stall at every 512th new block while a cache fills. The pool now uses the targets' `HugePageSupply`, whose thread stays one page ahead.
The effect on a p99 was not measured.

## Memory

With 2,400 throttled disks, `bench/measure_host_memory.py` found 143 to 164 MiB beyond the cache, against 128 for `328edd5` and 129 to 139 before the crash log and the
huge pages of the code. Those two take about 5 MiB each, the pool's next page 2, and the heap's huge pages nothing (149 without them, 147 with).
The pool now keeps 2 MiB of free buffers and not 8, which `/proc/PID/smaps` confirmed. Counting a fixed 16 MiB toward the cache left the
pool's size unchanged in that load, for a reason that was not found, and was dropped. The limit of 128 MiB is still missed.

## One disk

| Change | Before | After |
|---|---|---|
| Prefetch: 128 KiB reads at depth 1, against `328edd5` | 249, 303 MB/s | 497, 526 MB/s |
| The same with 1 MiB | 332 MB/s | 503 MB/s |
| A stream's buffer grows at once (with the huge pages above): host time for 1 MiB at depth 8 | 1,300, 1,341 us | 1,141, 1,214 us |
| The host computes the digest of an export's second read: 1 GiB | 5.9, 6.5 s | 5.1, 5.2 s |
| Two refills overlap (b68e4d93): first writes on 8 cores; on 4 | 27,000; 35,000, 34,000/s | 33,000; 33,000, 33,000/s |

The old read-ahead was part of the read that missed, and ended with its extent. A prefetch takes shared locks, so a stream of partial writes
still calls the previous host back for each block, until that host releases the closed disk's locks.

Wrong guess: first writes were limited by the two refills waiting for one stamp block. They did wait, but a first write also costs the host 21 us and
the targets 52 us, polling included, for a lock, a zeroing record and a journal record of each extent. The aim of 150,000/s needs one lock and one
record for a whole batch, which changes the wire and store formats. That was not built.

A third of a host's time in sequential transfers is copies, mostly to or from cache blocks that are not in the processor's cache.
Sequential writes and imports use three times as much CPU time on the targets as on the host.

That suggested the targets as the limit, which was wrong: a quarter or more of their time is polling. One writer waits for `host.writeback_window`, and
with a larger one for the host's thread, which takes 1.4 ms for each MiB. Two runs of `sequential-writes` each, on a busy machine:

| Window | 1 MiB | 2 MiB | 4 MiB | 8 MiB |
|---|---|---|---|---|
| MB/s | 557, 426 | 387, 576 | 641, 660 | 568, 583 |

The default stays at 1 MiB, because every other disk of the shard commits behind the window: 4 MiB take 6 ms at that rate, which is twice the goal for a
saved write. Striping one disk over the shards would not lift the host's limit, and cost the fleet 43% of its p99 in a prototype.
An import and an export of 1 GiB in memory ran at 370 to 430 MiB/s, each with its second pass, which detects a changed source.

## Partial writes

A write that covers part of an uncached block first reads that block. Two ways around the read were built in `d25a5f27`, and reverted.

| Design | `misaligned-writes`, ops/s | Its host + target time, us | `fleet-misaligned`, p50 of a saved write in ms |
|---|---|---|---|
| **Read, then acknowledge** | 25,000, 30,000 | 16 + 50 | 0.79, 0.83, 0.70 |
| Acknowledge, and read in the background; a flush waits for the read | 28,000, 32,000 | 18 + 46 | 0.75, 0.80, 0.69 |
| The primary reads and merges, as a direct write | 20,000, 20,000 | 11 + 66 | 0.98, 1.20, 1.18 |

The guess was that the wait limits the rate. The limit is the primary's thread, which in all three designs reads two blocks and replicates two for each
4 KiB. The early acknowledgement gains 5 to 13% of the rate and up to 5% of the median. In exchange, an unreadable block would lose an acknowledged write instead of
failing it, and the crash log would need partial blocks. The direct write gives up the host's lock and costs a commit of its own.

Only a store that logs sectors and merges them later would avoid both the read and the doubled bytes. Sequential partial writes, as to a database's log,
find their blocks prefetched.

## Gaps at full size

One run of 6 s each at `4f05f45a`, before the prefetch and the huge pages of the code, on a quiet machine of 32 cores with the stores in memory.

| Workload | Result |
|---|---|
| `fleet` | Saved write p99 2.6 ms; hosts use 8.0 cores, 65% of that in the kernel |
| `fleet-sequential`; `-evacuation`; `-mixed-sizes` | 3.4; 11; 35 ms |
| `fleet-bursts` | 822 ms |
| `fleet-boot`; `-database`; `-misaligned` | 42; 906; 9,300 ms, each with 10 fencing or exclusion events whose cause was not recorded |
| `read-mostly` | 637,000 ops/s |
| `sequential-writes`; `sequential-reads` | 477; 614 MB/s |
| `misaligned-writes`; `first-writes` | 32,000; 51,000 ops/s |
