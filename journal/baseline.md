# The baseline

Commit `8a6c831046a4` ("Baseline: run the fleet job end to end") is the version that later ones are
measured against. `bench/run-fleet DIR --rate RATE` on an otherwise idle 32-core virtual machine, one
60 s run at each rate, default settings:

| Offered ops/s | Achieved | Saved write p50 / p99 / p99.9 | Read p50 / p99 | Cores: hosts, targets | Disk: synced 4 KiB p50, sequential |
|---|---|---|---|---|---|
| 150,000 | 145,252 | 2.8 s / 38.7 s / 41.9 s | 0.28 ms / 31 s | 6.2, 2.4 | 0.145 ms, 3,153 MB/s |
| 90,000 | 89,459 | 2.9 ms / 516 ms / 1,015 ms | 0.21 ms / 0.53 ms | 6.1, 3.0 | 0.145 ms, 1,860 MB/s |

At 150,000 ops/s the disk is saturated and requests queue for tens of seconds; the rate is nearly
reached only because rewrites coalesce in the hosts' caches. In both runs every answer was right,
`check` passed, and all 8.9 GB read back after `cluster down` and `cluster up`.

Ten scenario tests fail on this commit, from a missing attribute of the test harness; the other 112
cluster tests pass.

## Before it

The first complete run collapsed to 2,000 ops/s with 25 s stalls once the stores had wrapped. Three
causes, each with its own entry: disk writes from scattered 4 KiB pages (`AlignedBuffer::make_contiguous`),
2 MiB compaction reads ahead of log writes (store-compaction.md), and an unbounded backlog on the
targets (lock-masters.md).

The first cause was found with a 10-line program that writes with `O_DIRECT | O_DSYNC` from small or
from huge pages; the virtual disk pays for each scatter segment:

| Write size x streams | 4 KiB pages | Huge pages |
|---|---|---|
| 64 KiB x 1 | 473 MB/s | 459 MB/s |
| 128 KiB x 4 | 918 MB/s | 1,466 MB/s |
| 1 MiB x 2 | 1,468 MB/s | 3,463 MB/s |

## Against commit 61e2d57

Three alternating runs, by the method of docs/performance.md, which has the later commit's figures.
The baseline's saved writes, p50 / p99 in ms:

| Period | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 100,000 ops/s, first | 575 / 3,926 | 2.4 / 5.9 | 419 / 5,302 |
| 100,000 ops/s, second | 3.6 / 906 | 3.0 / 10 | 3.4 / 24 |
| 100,000 ops/s, compaction starting | 3.8 / 612 | 6.3 / 684 | 5.5 / 1,233 |
| Achieved of 150,000 ops/s | 145,518 | 121,679 | 132,724 |
| One saved write, p50 | 0.70 | 0.71 | 0.73 |

**No gain for the fleet job is established.** The runs of one commit differ by more than the commits
do, although the target cache raised the store's own rate by a third and polling shortened a single
saved write. Both commits stall when compaction starts, so that is the next thing to fix: start it
earlier, and slow the log before it has to stop.

An attempt to compare the fleet with and without its shared traffic was invalid: changing
`--shared-fraction` between runs gave p99 values of 6.4 and 18.7 ms with it and 12.6 and 2.8 ms without,
and the runs took so long that the working set was probably prefilled again each time.

## The failure scenarios at full size

`primary-ahead` and `backup-behind` exceeded the generator's 60 s stall timeout at 100,000 ops/s on a
busy machine whose disk gave 0.9 to 1.1 GB/s: requests kept completing, more slowly than they arrived.
Nothing was changed for that. Both pass at 50,000 ops/s with 64 hosts, 2,400 disks, the full 1 GiB
backlog and a 2 GiB working set. They should be repeated at the full rate once the system sustains it.

One `target-silent` run at 100,000 ops/s left about 45% of the saved writes waiting for up to 17 s. Seven
later runs of various sizes did not repeat it, and its cause is not known. (failover-stalls.md
infers an overload.)

`host-killed` and `host-stopped` first failed their own precondition, with about 4,000 replayed
transactions instead of 10,000. The scenario was wrong, and was made stricter (review.md). The one
later `host-killed` run passed its checks on a saturated disk, where unrelated requests had queued for
20 s before the fault, so its stall says nothing about the fault.

## The first release against the baseline

"Current" is the first release here.

### Against the first working version

The baseline is commit `8a6c831`. Each cell has three alternating runs.

| Saved write, in ms | Baseline | Current |
|---|---|---|
| One client, p50 | 0.61, 0.64, 0.67 | 0.45, 0.43, 0.40 |
| 50,000 ops/s, p99 | 5.8, 5.9, 7.2 | 2.4, 7.9, 2.5 |
| 72,000 ops/s, p50 | 3.2, 2.2, 2.1 | 1.5, 1.5, 1.5 |
| The same, p99 of the median second | 9.3, 6.6, 6.4 | 3.2, 3.3, 3.3 |
| The same, **p99 of the whole run** | 16, 14, 10 | **71, 38, 25** |

The current version is twice as fast in a typical second, and **worse in the tail of these long runs** near the
disk's limit: each run had seconds with a p99 of 60 to 250 ms. It issues twice as many disk requests,
which may cost more while the disk is throttled; that has not been measured. Its targets use 5.7 cores at
50,000 ops/s, and the baseline's 2.4, because they poll.

### Long runs on 20 cores

These are four alternating runs of 60 s at 72,000 ops/s, with `fencevol-bench run fleet` under `taskset -c 0-19`.
Builds and tests ran on the other 12 cores, and could use the same disk. Each cluster was new, its stores
were not filled with zeros, and it ran for 50 s after the prefill, so that compaction had started.
The first three current runs are of `21f47a4` plus `ebffd7b`, with their since removed
[deferral of compaction](slow-disk.md) switched off; the second followed another run on its
cluster. The fourth is of `b6d1057`. Both versions were driven by the generator of `21f47a4`.

| Saved write, in ms | Baseline | Current |
|---|---|---|
| p50 | 3.5, 2.9, 223, 4.3 | 1.7, 1.5, 3.9, 1.3 |
| p99 of the median second | 13, 11, 566, 13 | 6.3, 7.3, 37, 6.7 |
| **p99 of the whole run** | 16, 13, 2,080, 15 | **7.7, 14, 53, 7.0** |
| p99.9 | 45, 28, 2,785, 155 | 31, 60, 131, 33 |

| The machine in those runs | Baseline | Current |
|---|---|---|
| Probe before the run: synced 4 KiB write, p50 in ms | 0.21, 0.19, 0.24, 0.22 | 0.25, 0.20, 0.24, 0.17 |
| The same: GB/s for 128 MiB, which the disk does not sustain | 5.0, 4.2, 4.0, 4.1 | 4.7, 4.2, 3.3, 3.4 |
| Written to the disk during the run, MB/s | 677, 687, 621, 684 | 735, 701, 714, 741 |
| Steal time: cores that the hypervisor withheld | 0.1, 0.0, 2.3, 0.0 | 0.1, 0.0, 0.8, 0.0 |

Every run misses the target of 5 ms. The tail is better than the baseline's in three of the four pairs,
though steal time distorts the third. No change is known to explain the difference from the runs on
32 cores, so their tail does not count as fixed.
