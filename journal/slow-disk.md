# The tail while the disk is slow

Deferring compaction to a backlogged log lowered the p99 by 26 to 49% on a modelled slow disk. No gain
was measurable on the real disk, and **the change was reverted**. The tail remains a miss.

## Problem

In fleet runs of 60 s at 72,000 ops/s, 926943f had a saved-write p99 of 71, 38 and 25 ms, against the
baseline's 16, 14 and 10, although its median second was twice as fast. The suspect was the disk, which
[has slow periods](roofline.md#the-disk-is-slower-than-its-probe).

## Options

| Commit | Option |
|---|---|
| 60abefa | Fewer log writes: a batch under 256 KiB waits for the previous write's duration, at most 1 ms |
| 60abefa | Compaction pauses for 10 ms after a log write of over 2 ms, or with several batches waiting |
| e7daf6d | A model of a slow disk; compaction pauses while the log has a backlog; a variable margin of free segments |
| 21f47a4 | The deferral: compaction pauses while 512 KiB wait for the log, until 7/8 of the margin is used |

**The first figures of these trials were not recorded.** 21f47a4 was therefore committed without
evidence. Only the deferral was measured again; the other options have no figures.

## Method

The full fleet job at 72,000 ops/s ran on 20 cores of a 32-core virtual machine, with builds and tests
on the other 12. The binary was 21f47a4 with the fix of ebffd7b, and with the fraction 7/8 read from a
mapped file, so that the variants alternated on one running cluster. A fraction of 0 switches the
deferral off, which is the behavior of 93c7fbf. Every read was verified, and no answer was wrong.
Latencies are those of the saved write in ms, in the order of the runs.

## On the model

The stores are on tmpfs, behind the model of e7daf6d: one FIFO queue for each target, with 30 us for a
request and 1,250 MB/s. For a part of every 10 s, writes get 225 MB/s, about what the log alone needs.
Both targets' periods were aligned. Each run lasts 20 s. The last column is `store.log_waits_for_space`.

| Slow period | Variant | p50 | p99 | p99.9 | Waits for space |
|---|---|---|---|---|---|
| 1 s | Off | 2.0, 2.4, 1.6 | 94, 110, 111 | 122, 144, 141 | 0, 0, 0 |
| 1 s | Deferral | 2.8, 1.8, 1.8 | 70, 61, 79 | 92, 76, 106 | 0, 0, 0 |
| 3 s | Off | 2.2, 2.3, 2.7 | 868, 1,015, 1,174 | 1,044, 1,250, 1,409 | 0, 0, 0 |
| 3 s | Deferral | 2.2, 2.7, 3.2 | 537, 516, 747 | 638, 608, 931 | 0, 24, 79 |
| 3 s | The same, with a checkpoint for each victim beyond 7/8 | 2.3, 2.6, 4.4 | 579, 629, 700 | 696, 772, 847 | 0, 56, 437 |
| 3 s | Deferral until 3/4 | 2.3, 2.5, 2.6 | 684, 801, 998 | 810, 990, 1,216 | 0, 0, 19 |

The last two variants were meant to remove the waits for space, and did not. In the 3 s series,
compaction's writes rose from 0.69 to 0.94 per byte of data, presumably because the job's first writes
filled the store. "Off" ran first in each round, so that drift favors it.

A first series with 1 s was repeated, because other processes used the 20 cores in all but its last
three runs.
Its p99 values were 189, 2,030, 352 (off); 116, 860, 61 (deferral); 101, 680, 69 (checkpoints); and
82, 294, 62 (3/4).

## On the real disk

Each cluster was new, and ran for 50 s after its prefill, so that compaction had started. Runs of 60 s
followed: off, deferral, baseline; deferral, off, baseline; off, deferral, baseline. Steal time is what the
hypervisor withheld of the 20 cores. The probe is that of the generator, 128 MiB before each run.

| | Off | Deferral | Baseline 8a6c831 |
|---|---|---|---|
| p50 | 1.7, 1.5, 3.9 | 1.8, 2.2, 5.6 | 3.5, 2.9, 223 |
| p99 of the median second | 6.3, 7.3, 37 | 9.2, 16, 46 | 13, 11, 566 |
| **p99** | 7.7, 14, 53 | 23, 19, 650 | 16, 13, 2,080 |
| p99.9 | 31, 60, 131 | 74, 73, 969 | 45, 28, 2,785 |
| Deferrals of 1 ms, over six threads | 0, 0, 0 | 492, 40, 9,126 | |
| Waits for space | 0, 0, 0 | 0, 0, 0 | 0, 0, 1,564 |
| Steal time, cores | 0.1, 0.0, 0.8 | 0.3, 0.3, 1.5 | 0.1, 0.0, 2.3 |
| Probe: synced 4 KiB, p50 in ms | 0.25, 0.20, 0.24 | 0.20, 0.21, 0.22 | 0.21, 0.19, 0.24 |
| Probe: MB/s | 4,690, 4,157, 3,326 | 4,111, 4,285, 3,914 | 5,024, 4,197, 3,988 |
| Written during the run, MB/s | 735, 701, 714 | 707, 726, 721 | 677, 687, 621 |

The deferral was worse in all three pairs, but also had more steal time in each. Eight pairs of 8 s on
one cluster, in alternating order, were meant to separate the two:

| p99 in pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Off | 30 | 21 | 20 | 31 | 17 | 14 | 12 | 12 |
| Deferral | 32 | 36 | 11 | 21 | 9.9 | 15 | 7.6 | 9.8 |

It was better in five. But it deferred only 5 to 85 times in a run, against about 10,000 on the model,
so these differences are probably noise. Neither a gain nor a loss is established on the real disk.

A fourth round compared b6d1057, after the revert, with the baseline: a p99 of 7.0 against 15 ms.
The preparatory 50 s of the four rounds had a p99 of 6.7, 25, 87 and 8.7 ms without the deferral, and
8,322, 11, 484 and 14 ms for the baseline. The baseline excluded a running target during the prefills of
rounds 1 and 3; both targets received the same bytes in every measured run.

## Decision

b6d1057 reverts it. The gain exists only on a model, and the costs are these:

- It uses up the margin of free segments. On the model the log then waited for space, which it never did
  without the deferral. The margin of a 16 GiB store holds about 2 s of this load, and the real disk's
  slow periods have lasted 10 to 16 s.
- It makes compaction wait for the log, which can wait for compaction. A model-labelled review found a
  deadlock there: a batch with a large shard state needs more segments than are free at 7/8 of the
  margin. ebffd7b has the unit test that reproduces it, and the fix.

Its cost under overload or in a fuller store was not measured. For a disk whose slow periods last about a
second, take the store of ebffd7b, not that of 21f47a4.

## Wrong guesses, and what remains

- That the tail is always worse than the baseline's. It was better in three of four rounds. The
  conditions differ from those of the first runs, whose cause is still unknown.
- That a slow second implies a slow disk. Over the 488 seconds of the off and deferral runs on the real
  disk, a second's p99 has a rank correlation of 0.88 with the p99 of the generator's own scheduling
  lag, which includes no disk I/O. That points to the processors in these runs. It does not explain
  the first runs, on an idle machine.
- The disk receives 19,000 to 31,000 write requests per second, and 5,000 to 14,000 with the baseline.
  Whether that costs more while it is throttled is still unmeasured.
