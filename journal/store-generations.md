# A generational store that fills dead runs

## Problem

The [main job](main-job.md) overloaded the disk. The log rotated through both whole stores, compaction copied 0.46 bytes and read
0.41 for each byte of data, each pass scanned the whole index, and its turns could last over a millisecond.

Commit 6818a94 has every variant below behind a switch, with `exp/sim.cpp` and `exp/sim2.cpp` (block-level policy
simulators), `exp/pattern.cpp` (the I/O pattern without fencevol's code) and the scripts that ran them.

## Three designs

1. **Generational, copying.** The log's segments are reused among themselves. Survivors go from the cache to free
   segments, and old segments are evacuated as before.
2. **Generational, filling.** Survivors go to the dead runs of old segments, which are then rarely evacuated. **Chosen.**
3. **Hot and cold blocks separated at the write.** Only simulated.

Bytes written + read by compaction for each byte of data (`fencevol-store-bench`, 4 GiB, cache of 1 GiB, one run each):

| Live data | Traffic | a6518d9 | Copying | Filling, as merged |
|---|---|---|---|---|
| 20% | skewed | 0.11 + 0.06 | 0.18 + 0 | 0.18 + 0 |
| 50% | skewed | 0.46 + 0.41 | 0.48 + 0.24 | 0.28 + 0 |
| 75% | skewed | 1.78 + 1.77 | 1.77 + 1.01 | 0.47 + 0 |
| 82% | skewed | 3.55 + 3.62 | 3.37 + 1.93 | 0.59 + 0.01 |
| 20% | uniform | 0.02 + 0 | 0.33 + 0 (first rule, see below) | 0.02 + 0 |
| 50% | uniform | 0.51 + 1.36 | 0.60 + 0.56 | 0.35 + 0.52 |
| 75% | uniform | 2.76 + 2.73 | 2.58 + 2.85 | 0.80 + 0.72 |
| 82% | uniform | 4.80 + 4.82 | 4.76 + 4.54 | 0.94 + 0.76 |

82% is the most that the benchmark accepts; a store's capacity ends at about 85%. The first row writes 0.07 more than before, and reads 0.06 less. That is the
price of the small log, and it is higher in an emptier store.

The first guess was that a reused log saves bytes. It saves none: the old score already took young segments first.
The saving comes from never copying an old block again. It costs requests: 0.26 writes per operation of the main job, against
0.07 to 0.09 for copying. With a request counted as 5 blocks, the simulator rates both equal at 50%, and filling cheaper by 25%
at 75% and by 45% at 82%.

Separation at the write would copy 0.30 to 0.35 at 50% and 1.1 to 1.5 at 75%, by the age of the previous version or by a
decaying counter per block; with the true ranks, 0.29 and 1.17. It would also raise the writes to the old generation from 0.46 to
0.55 or more, and add a request to each commit. A third generation gave 1.42 against 1.53 at 75%, and nothing at 50%. Filling beats all of
these, so none was built.

## Each smaller change

| Change | By itself |
|---|---|
| Sweep ratio 1 while the stream is short | Checkpoints 0.064 to 0.027 bytes per byte at 50%, with copying |
| Reads span gaps of 2 blocks, not 8; moved blocks stay cached | Together, reads 0.41 to 0.24 at 50%, with copying |
| Margin 1/64, not 1/32 | Not separated; with the reused log, copies fell by 0 to 7% at 75% and 82% |
| Turns of 50 us, the sweep on a timer, reclaimable segments in a set, unsynced copies | Not separated. In a trace of 48 s at 100,000 ops/s, the twelve longest loop iterations of the targets spent 9 to 1,107 us in timers; the rest was input and output, with 0.6 cores of steal time |
| Summaries | No scan in steady state (`GenerationTest`). Compaction of a store of several TiB was not run |

The checkpoint budget of 3.4% stays: the main job's sparse index needs most of it.

## When to evacuate a young segment

| Rule | What went wrong |
|---|---|
| At most 40% live | Uniform writes to a fifth of the store: 0.33 copies, where waiting costs 0.02. Under a backlog, hosts merge overwrites, and the log started to rotate again |
| Up to 70% when space is short, and only if survival in the second half of the age exceeds that in the first | `fleet-sequential` wrote 9.4 KB per operation, against 6.7. Its survivors look cold, but later die together |
| **Above 40% only up to the live fraction of the best old segment; no filling of segments below 25%** | 7.0 + 0.4 against 7.1 + 0.8 at 50% full, and 6.8 + 0.2 against 6.9 + 0.4 at 70% |

## The disk still throttles

The full job on a quiet machine, one run each, roles pinned. The young generation's size is a fraction of the unused space.

| ops/s | Design | Young | Saved write p50 | p99 | Steal |
|---|---|---|---|---|---|
| 150,000 | filling | 0.65; 0.5; 0.2 | 3.7; 2.9; 1.5 s | 33; 28; 31 s | 0.04; 0.36; 0.79 |
| 150,000 | copying | 0.5; 0.2; 0.1 | 0.95; 0.06; 2.6 s | 23; 18; 25 s | 1.31; 0.03; 0.29 |
| 110,000 | filling 0.5; copying 0.25 | | 8.5; 2.2 ms | 5.3; 5.1 s | 0.02; 0.04 |
| 75,000 | filling | 0.5; 0.25 | 1.8; 1.5 ms | 27; 21 ms | 0.01; 0.01 |
| 75,000 | copying | 0.5; 0.25 | 1.5; 1.7 ms | 1,233; 131 ms | 0.01; 0.06 |

At 150,000 ops/s the disk alternates between about 15 s at full speed, in which the p99 is 4 to 8 ms once the backlog is gone, and up to 30 s at 400 to
700 MB/s. That limit applies to every write, also to the reused log, and is below the 840 MB/s of two plain copies.
Copying has the shorter backlog there, presumably because the hypervisor writes sequential data back faster. Filling was
chosen because it is better at a rate that the disk can carry, and far cheaper in a full store.

Programs without fencevol's code, on the same kind of machine:

| Program | Result |
|---|---|
| fio, 1,260 MB/s over 1 to 8 GiB | Held for 96 s |
| The same over 16 GiB | 350 to 440 MB/s after 9 s |
| fio, sequential over 32 GiB | About 14 GB at full speed, then over 20 s mostly at 100 to 400 MB/s |
| `pattern`, filling, logs of 3 GiB per target, 80 s after 30 s of rest | p99 299 ms; 1.7 to 2.3 ms in the first 20 s |
| `pattern`, filling, logs of 1 GiB | p99 179 ms |
| `pattern`, copying, logs of 3 GiB | p99 335 ms |

So both patterns miss 5 ms by themselves, without a network and without the prefill of 17 GB that precedes the job. Their
backlog of under a second is much shorter than the product's, though. The prefill and the merging of overwrites are the suspected
reasons; neither was isolated.

[main-job](main-job.md#the-generational-store-on-the-disk) has the three alternating runs of f163d2b against a6518d9: a p99 of 22, 27 and 22 s against 25, 27 and 28 at
150,000 ops/s, which is no clear gain, and 38, 82 and 54 ms against 302, 279 and 141 at 75,000. The last rule for young segments (0e7c6a8) came after them.

The development machine's disk throttles later. There the job had a p99 of 25 s before the change. With filling it had 0.93 s (steal 2.6),
9.9 ms (steal 0.33, with variants rotating) and 232 ms (beside a fault test); with copying 2.8 and 0.33 s (steal 1.5 and 3.9).
The final code, unpinned and alone on that machine, had no backlog in one run: p50 2.2 ms, p99 6.6, p99.9 14, at 7.8 + 0.0 KB per operation and a steal time of 0.11.
It passed `check` and the read-back. One pinned run in memory had 0.93, 4.95 and 14 ms (steal 0.50).

## Safety of filling

A summary has no checksum, so it cannot by itself say that a block is dead. The first rule accepted a search only if it found as many
blocks as the segment had references before. A block that dies during the search breaks that, and with segments of 64 MiB that would be the
usual case. The table now records the removals during a search, and they count as live.

The existing tests did not notice two planted faults: filling before the checkpoint, and trusting an incomplete summary. Each has a scripted
test now. A model-labelled review found no lost block, but a lost wake-up after cancelled destinations, and summaries that stayed in memory; both are fixed.
It upgraded a cluster of a6518d9 at 92% of its capacity, with 13 kills of targets under verified overwrites, and no block needed repair.
No test fails if the sweep ratio stays at 1.

`fencevol-restart-bench` reported 191 of 255 GiB after the change. That was its own fault: it injects an index without recording it, and
assumed that one sweep finishes. It also showed that a sweep backlog of 80 MB raises recovery's memory by 11%, so the backlog is at most 1 MiB.
Opening 1 TiB took 3.8 to 5.2 s, against 3.0 to 4.2 s before, in runs that shared the machine; the difference was not traced.
