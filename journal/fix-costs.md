# What the fixes of release 0.4.0 cost the main job

Each bug's file has the cost of its own fix. This is their sum for the main job: `scripts/demo` with 64 hosts, 2,400 disks and 150,000 ops/s for 30 s, with the
**stores in memory**, on a 32-core virtual machine. Release 0.3.0 and commit e49d276d ran alternately. Every read was verified, and `check` passed in each run.

| | 0.3.0 | e49d276d |
|---|---|---|
| Saved write, p50 in ms | 960, 1.20, 1.02 | 1.34, 2.87, 1.16 |
| Saved write, p99 in ms | 24,964, 14.1, 8.1 | 15.5, 30.7, 13.4 |
| Cores of the hosts | 6.91, 8.05, 7.86 | 8.07, 8.06, 8.06 |
| Cores of the targets | 6.86, 7.60, 7.68 | 7.59, 7.16, 7.61 |
| Steal time of the whole run, in core-seconds | 57, 72, 8 | 24, 168, 43 |

Five of the six runs had over 0.3 cores of steal time, and the p99 mostly follows it, so the latencies show neither a cost nor its absence. The processor times are equal
within 3% if the first run, which had a backlog of unknown cause, is left out. A second commit for each saved write would have shown there. The job uses attachments, so it
does not pay for the write-through of plain names. Nothing was timed on a drive.

## The fixes of hangs, budgets and starvation

Commit 5fccb99a has the host's scheduler, the memory charges and the cancellable waits, but not the later fixes of space, trims and resyncs. It ran alternately with the release:
`bench/run-fleet DIR --no-read-back --warmup 15 --rate 150000 --duration 20`, in memory.

| | 0.3.0 | 5fccb99a |
|---|---|---|
| Saved write, p50 in ms | 7,617, 0.91, 1.01 | 0.93, 1.08, 0.91 |
| Saved write, p99 in ms | 35,165, 3.57, 6.68 | 4.16, 6.19, 5.70 |
| Hosts, us for each operation | 47.4, 55.4, 56.3 | 56.2, 57.0, 56.2 |
| Targets, the same | 38.1, 52.7, 52.2 | 52.5, 52.0, 52.2 |
| Steal, cores | 8.3, 1.2, 1.7 | 0.5, 2.7, 1.2 |

Without the first run, which had a backlog, the processor times are equal within 3%. Every run had too much steal for its p99 to show a cost or its absence.

## Commit 55b5f8d6

It ran alternately with release 0.3.0 (49ed8567), the release first, on an otherwise idle 32-core virtual machine (AMD EPYC). Each used its own generator and the default settings. Each
turn ran these two commands, on tmpfs and on ext4. A turn of 55b5f8d6 then ran some of the [floods](#floods).

```sh
bench/run-fleet /dev/shm/fleet --no-read-back --warmup 15 --rate 150000 --duration 20
bench/run-fleet /var/tmp/fleet --no-read-back --warmup 30 --rate 150000 --duration 60
```

Every read was verified. None of the 12 runs had a wrong answer, an I/O error, a dropped request, a fence or an exclusion. `check` and the read-back did not run.

| In memory | 0.3.0 | 55b5f8d6 |
|---|---|---|
| Saved write, p50 in ms | 2,852, 0.82, 0.86 | 0.87, 0.84, 0.82 |
| Saved write, p99 in ms | 26,172, 1.88, 2.36 | 2.49, 1.96, 1.76 |
| Saved write, p99.9 in ms | 28,186, 2.92, 19.8 | 19.8, 4.11, 2.88 |
| Hosts, us for each operation | 43.5, 56.4, 57.4 | 58.9, 57.9, 57.5 |
| Targets, the same | 44.3, 52.6, 52.5 | 52.7, 52.7, 52.5 |
| Steal, cores | 0.03, 0.13, 0.19 | 0.31, 0.11, 0.04 |

Without the release's first run, the hosts take about 2% more processor time, and the targets the same. The latencies overlap, and the p99 rises with the steal.

That first run had a backlog, as in both series above, but this time without steal. The cause is unknown. The release ran first here, so the series cannot tell
an effect of the release from one of a machine's first run.

| On the disk | 0.3.0 | 55b5f8d6 |
|---|---|---|
| Achieved, 1,000 ops/s | 141, 136, 138 | 148, 140, 135 |
| Saved write, p50 in s | 9.6, 8.7, 9.9 | 7.2, 8.0, 7.7 |
| Saved write, p99 in s | 67, 70, 71 | 60, 55, 59 |
| p99 of all but the busiest 1% of disks, in s | 21, 20, 18 | 20, 16, 15 |
| p99 of the shared disk, in s | 2.0, 1.6, 1.5 | 1.9, 2.0, 1.4 |
| Hosts, us for each operation | 45.8, 45.7, 43.4 | 47.3, 45.4, 46.3 |
| Targets, the same | 38.4, 40.9, 39.8 | 40.3, 40.0, 41.0 |
| KB written for each operation | 4.2, 4.5, 4.4 | 4.5, 4.4, 4.5 |
| Steal, cores | 0.05, 0.04, 0.02 | 0.09, 0.10, 0.02 |

Neither version carries the load on this disk. The p50 and the p99 of 55b5f8d6 are lower in all three pairs, and its mean processor times are 2 to 3% higher. The disk's own rate was not
measured, and these runs say nothing about a disk that carries the load.

### Floods

`bench/measure_floods.py --filter FILTER` ran three times on 55b5f8d6, in memory and without steal. No load got a host fenced. The error that had ended a run of 5fccb99a in its third
flood did not recur, so its cause is still unknown.

On 8,160 connections, the first value is from the filter `x8160`. The second is from `^(?!read|write 4K).*x8160`, which omits the first three floods. The times are the neighbor's longest, in
ms. The floods of a run share one host process, so a peak can include memory of earlier ones.

| Flood | Cached read | Saved write | Shared write | Host, MiB |
|---|---|---|---|---|
| read 4K, 32 layers | 15 | 45 | 5 | 347 |
| read 32M, clones | 480 | 329 | 104 | 347 |
| write 4K | 568 | 1,007 | 10 | 323 |
| saved write, 1 block | 166, 335 | 1,065, 482 | 8, 7 | 352, 284 |
| flush | 6, 30 | 475, 1,061 | 8, 9 | 356, 300 |
| zero 1M, no hole | 457, 7 | 515, 189 | 7, 8 | 359, 306 |
| trim 4G | 15, 68 | 135, 312 | 9, 9 | 358, 305 |
| status 4G, 32 layers | 172, 192 | 995, 646 | 8, 9 | 355, 303 |
| 30 bitmaps | 90, 57 | 45, 135 | 8, 9 | 353, 304 |
| trim 4G, 32 layers | 125, 163 | 522, 743 | 392, 7 | 360, 338 |
| atomic | 144, 7 | 987, 154 | 14, 9 | 369, 346 |
| lock, unlock | 42, 87 | 725, 487 | 8, 13 | 367, 347 |
| export list | 74, 80 | 800, 493 | 8, 508 | 340, 347 |
| export info | 6, 147 | 390, 282 | 11, 4 | 340, 347 |

In each row, the host's longest processor time during one read was within 7% or 2 ms of the longest read, so the host was computing meanwhile. A target's peak was 287 MiB, from the bitmaps on, and
its longest turn 46 ms.

The filter `x40$|command` ran once:

| Load | Cached read | Saved write | Shared write | Host, MiB |
|---|---|---|---|---|
| The worst of all 14 floods on 40 connections | 16 | 37 | 8 | 129 |
| Create, check and list 100 disks of 1 TiB | 3 | 5 | 4 | 129 |
| Delete them | 3 | 6 | 4 | 247 |
| Create 16,000 disks | 4 | 5 | 3 | 247 |
| Attach them | 80 | 125 | 5 | 442 |
| List them 16 times at once | 5 | 10 | 8 | 454 |
| Check them | 4 | 18 | 4 | 451 |

The limits are 100 ms and 259 MiB, so [K1520](bugs/K1520-delays-at-the-limits.md) and [K1521](bugs/K1521-memory-of-connections-and-attachments.md) remain open.
