# The main job, its variants and its limits

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

The main job is `fleet`: 64 hosts, 2,400 disks and a working set of 8 GiB on an 8 TiB volume.
[Benchmarks](../../docs/reference/benchmarks.md) defines it. [Failures](faults.md#measured-stalls),
[contention](contention.md), [scale](scale.md),
[separate machines](machines.md) and the [comparison with Ceph](ceph.md)
have their own pages.

## Method

All nodes and the load generator run on one otherwise idle 32-core virtual machine (AMD EPYC), with
TLS, checksums, two replicas and real syncs. Both stores are on its one disk. Every read is verified,
and no answer was wrong. Latency counts from a request's scheduled time. A run with more than 0.3 cores of steal time is
reported, but proves nothing.

**In memory** means that the stores are on tmpfs, which shows the limits that remain without the disk. **Half size** means
`--store-size 8G`, `--set target.cache_size=2G` and `--working-set 4G`, which keeps the job's ratios.

Each table of this page names its commit. Where a page that refers to this section names none, its figures are from `926943f`, which
predates the generational store, on zero-filled store files and prefilled disks, after a warm-up of 2 s.

### The disk

The disk takes 0.10 to 0.19 ms for a synced 4 KiB write. Its rate depends on how much has been written
recently, presumably because the hypervisor caches writes and then throttles them.
[`fencevol-bench disk`](../../docs/reference/benchmarks.md) measures it without fencevol:

| File, duration | Closed loop: mean; median second, MB/s | Logs at 1,350 MB/s: p50; p99 |
|---|---|---|
| 8 GiB, 8 s | 4,829; 4,989 | 0.51 ms; 0.94 ms |
| 16 GiB, 35 s | 1,007; 640 | 11 s; 15 s |
| 32 GiB, 40 s, two machines | 697; 426 and 792; 407 | 0.95 ms; 19 s |

The job writes 8 to 10 KB to the disk for each operation, or 1,200 to 1,500 MB/s at 150,000 ops/s. Most of that goes
to the reused young generations. The rest still makes the disk throttle all writes to 400 to 700 MB/s, for up to
30 s at a time. A program that issues only this I/O pattern [has a p99 of 300 ms](../store-generations.md#the-disk-still-throttles).

## The fleet job

The saved-write p99 misses its target both in memory and on the disk. [The journal](../main-job.md) has the earlier runs.

### In memory

Three alternating runs of 60 s at 150,000 ops/s, after a warm-up of 40 s, with default settings. Both commits have the same
[CPU placement](../../docs/reference/benchmarks.md#the-main-job-in-one-command), and the generator of `d2ddd903`.

```
bench/run-fleet /dev/shm/fleet
bench/run-fleet /dev/shm/fleet --bin OLD/build/bin --generator build/bin/fencevol-bench --plain-names
```

| | Previous release, `328edd5` | Commit `d2ddd903` | Target |
|---|---|---|---|
| **Saved write p99, ms** | 5.73, 3.31, 3.13 | **3.10, 2.67, 1.95** | 1.5: missed |
| p50 | 1.53, 1.26, 1.12 | 1.04, 0.96, 0.78 | |
| p99.9 | 24.9, 6.39, 7.70 | 9.83, 4.46, 3.05 | 5: met in two runs |
| Saved write to a shared block, p99 | 7.44, 3.21, 2.42 | 2.80, 2.77, 1.88 | 3: met |
| Cold read, p99 | 4.18, 2.93, 2.69 | 1.97, 1.63, 1.18 | 2: met |
| Migration pause, p99 | 7.3, 4.9, 4.8 | 15.9, 12.3, 7.8 | 20: met, but slower than before |
| Cores of hosts and targets | 16.1, 15.8, 15.9 | 14.7, 14.8, 14.4 | 10.8: missed |
| Generator lag p99, ms | 0.23, 0.10, 0.09 | 0.21, 0.10, 0.09 | |
| Steal time, cores | 0.34, 0.08, 0.02 | 0.41, 0.07, 0.01 | |

The first run of each commit has too much steal time. Every run achieved the offered rate, and no node was fenced or excluded. The third runs
also passed `check` and read all data back after a restart; the others used `--no-read-back`. Part of the gain, about 0.2 ms of the median, is from
[writing to tmpfs without a worker thread](../target-data-path.md#variants), which does nothing for a store on a disk.

### On the disk

Three alternating runs of 60 s at 75,000 ops/s, with the same placement and generator. Steal time was at most 0.02 cores. `fencevol-bench disk`
averaged 803 MB/s over 20 s, with a median second of 434. The target is a p99 of 2 ms. Both commits miss it, and **the newer one is slower**, for an unknown reason.

| | `328edd5` | `d2ddd903` |
|---|---|---|
| Saved write p50, s | 0.31, 0.30, 0.77 | 0.57, 0.69, 1.38 |
| p99, s | 8.4, 4.6, 14.2 | 17.7, 15.8, 20.8 |
| p99 of all but the busiest 1% of disks, s | 2.0, 1.3, 3.4 | 5.0, 3.2, 5.3 |
| KB written per operation | 8.0, 8.1, 7.4 | 8.2, 7.5, 7.4 |

At 150,000 ops/s each commit had one run. `328edd5` reached 130,078 ops/s with a p99 of 101 s and 0.70 cores of steal time. `d2ddd903` reached
95,250 ops/s and **failed**, because the shared disk gave no reply for 60 s.

### Variants

Commit `4f05f45a`, in memory, one run of 6 s each with `bench/run-fleet /dev/shm/fleet --workload NAME --warmup 3 --duration 6`.
That is too short for steady compaction. The target is a p99 of 3 ms, and **every variant misses it**.

| Workload | Achieved | Saved write p50, ms | p99, ms | p99 of all but the busiest 1% of disks |
|---|---|---|---|---|
| `fleet-sequential` | | 1.1 | 3.4 | |
| `fleet-evacuation` | | 1.2 | 11 | 8.7 |
| `fleet-cold-reads`; range of the seconds of an interrupted run | 149,600 ops/s | 1.8 to 2.3 | 10 to 20 | |
| `fleet-mixed-sizes` | 621 MB/s | 1.5 | 35 | 46 |
| `fleet-boot` | 546 MB/s | 1.2 | 42 | 48 |
| `fleet-bursts`; steal time 0.48 | 175,000 ops/s | 2.0 | 822 | 94 |
| `fleet-database` | 152,000 ops/s | 4.2 | 906 | 11 |
| `fleet-misaligned` | 135,000 ops/s | 2,200 | 9,300 | 4,600 |
| `fleet --rate 300000`; target 5 ms | 290,000 ops/s | 6.5 | 4,600 | 17 |

The runs of `fleet-boot`, `fleet-database` and `fleet-misaligned` each had 10 fencing or exclusion events. After
[a fix](../target-data-path.md#a-scan-for-each-metadata-block), one run of each had no exclusion. `fleet-large-set`, `fleet-full-store` and
`fleet-sync` have only [older figures](../main-job.md#variants), which also miss the target.

The closed-loop workloads, by the same method:

| Workload | Result | Target |
|---|---|---|
| `read-mostly` | 637,000 ops/s | 600,000: met |
| `sequential-writes`; `sequential-reads` | 477; 614 MB/s | 1,000; 1,400: missed |
| `misaligned-writes`; `first-writes` | 32,000; 51,000 ops/s | 150,000 each: missed |

## What limits it

| Resource | Needed at 150,000 ops/s | Available |
|---|---|---|
| Disk bytes | 9.7 KB for an operation at 75,000 ops/s: 5.7 of data, 1.7 for batch headers, end markers and parity, 2.0 for [compaction](../rules/store.md#compaction), 0.2 for checkpoints | About 2,000 MB/s, and 400 to 700 while it throttles |
| Disk requests | 40,000 per second, with flushes; batches grow if it is slower | 33,000 small writes per second at a depth of 4, and 70,000 at 32, from one queue |
| Target threads | Six threads, 71% busy in memory, at 28 us for an operation. Sends and TLS are over half of that | Set by `shard_group_count` |
| Host processors | 56 to 59 us for an operation, 65% of it in the kernel | 64 processes, each woken for nearly every request |
| Memory bandwidth | About 20 copies of 430 MB/s, estimated from the code; most stay in the processor's cache | Not measured |

A skeleton without locks, index or compaction has a p99 of 1.2 to 1.8 ms in memory, on 8.4 cores. The journal has the profiles of
[targets](../target-data-path.md) and [hosts](../host-data-path.md), the gain of [the CPU placement](../thread-placement.md), and
[the steps of a saved write](../main-job.md#the-steps-of-a-saved-write).

## Release 0.3.0 against 0.2.0

Commit `d212068c` and release 0.2.0 (`328edd5`) ran alternately, three times for 60 s each:

```sh
bench/run-fleet DIR --no-read-back
bench/run-fleet DIR --no-read-back --bin OLD/build/bin --generator build/bin/fencevol-bench --plain-names
```

| In memory, 150,000 ops/s | 0.2.0 | `d212068c` | Goal |
|---|---|---|---|
| **Saved write p99, ms** | 12.5, 4.55, 3.75 | **2.54, 1.60, 2.24** | 1.5: missed |
| p50 | 1.85, 1.59, 1.42 | 0.86, 0.75, 0.87 | |
| p99.9 | 46.7, 18.0, 12.6 | 5.11, 2.52, 13.7 | 5: missed twice |
| Saved write to a shared block, p99 | 12.5, 4.42, 3.77 | 2.52, 1.51, 2.47 | 3: met |
| Cold read, p99 | 6.95, 4.03, 3.42 | 1.57, 0.93, 1.41 | 2: met |
| Migration pause, p99 | 11.7, 6.9, 6.2 | 12.2, 8.1, 11.1 | 20: met, but slower |
| Generator lag, p99 | 0.86, 0.35, 0.10 | 0.26, 0.09, 0.14 | |
| Cores of hosts and targets | 15.5, 15.8, 15.7 | 16.2, 16.1, 16.3 | 10.8: missed |
| Steal, cores | 2.09, 0.56, 0.10 | 0.49, 0.05, 0.19 | |

Because of steal, only the third pair is a valid comparison. A skeleton without locks, index or compaction had a p99 of
1.15, 1.36 and 1.00 ms on 7.9 to 8.3 cores, in runs of 10 s.

With `--host-count 256 --disks 10000 --set host.cache_size=64M --duration 30`, one run had a p99 of 3.06 ms at a steal of
0.03, which meets the goal of 5 ms. At 300,000 ops/s, one run of commit `a4858ee4` had no backlog, and a p99 of 29 ms at
a steal of 0.95, which misses the same goal.

On the disk, the earlier commit `ecb3f242` and 0.2.0 ran alternately with `--warmup 20 --duration 40`. The disk's rate varied
between 330 and 1,300 MB/s, which decides each run. The goal of a p99 of 2 ms is missed.

| On the disk | 0.2.0, 75,000 ops/s | `ecb3f242` | 0.2.0, 150,000 ops/s | `ecb3f242` |
|---|---|---|---|---|
| Achieved ops/s | 74,685, 74,655 | 75,266, 74,249 | 136,902 | 119,440 |
| Saved write p50, s | 0.102, 0.125 | 0.033, 0.015 | 9.7 | 9.6 |
| **p99, s** | 9.9, 4.6 | **13.0, 2.8** | 49 | **58** |
| p99 of all but the busiest 1% of disks, s | 1.37, 0.88 | 0.79, 0.79 | 17.4 | 16.6 |
| p99 of the shared disk, s | 0.53, 0.44 | 0.36, 0.77 | 18.0 | 1.65 |
| KB written for each operation | 8.3, 8.6 | 8.6, 9.4 | 4.7 | 4.6 |
| Steal, cores | 1.05, 0.09 | 0.70, 0.07 | 1.34 | 1.41 |

## 0d930b46 and 5fccb99a against release 0.3.0

Commit `0d930b46` and release 0.3.0 (`49ed8567`) ran alternately, three times each:

```sh
bench/run-fleet DIR --no-read-back --warmup 30 --rate RATE --duration SECONDS
```

| In memory, 150,000 ops/s for 30 s | 0.3.0 | `0d930b46` | Goal |
|---|---|---|---|
| **Saved write p99, ms** | 2.16, 1.64, 3.13 | **1.61, 1.56, 1.59** | 1.5: missed |
| p50 | 0.83, 0.78, 0.89 | 0.79, 0.78, 0.78 | |
| p99.9 | 3.15, 2.79, 12.7 | 2.42, 2.29, 8.22 | 5: missed once |
| Saved write to a shared block, p99 | 2.26, 1.74, 2.93 | 1.52, 1.67, 1.62 | 3: met |
| Cold read, p99 | 1.29, 0.96, 2.23 | 0.99, 0.92, 0.97 | 2: met |
| Migration pause, p99 | 12.4, 8.0, 11.9 | 8.7, 7.0, 7.1 | 20: met |
| Generator lag, p99 | 0.10, 0.09, 0.48 | 0.10, 0.09, 0.10 | |
| Cores of hosts and targets | 16.0, 16.2, 16.0 | 16.2, 16.3, 16.1 | 10.8: missed |
| Steal, cores | 0.13, 0.05, 1.14 | 0.08, 0.05, 0.07 | |

The same series ran on the disk for 60 s. After each run, `fencevol-bench disk` sustained 616 to 892 MB/s, and two plain copies
at 150,000 ops/s are 860. Both versions have a backlog at both rates, so the goal of a p99 of 2 ms is missed. At
150,000 ops/s, `0d930b46` is slower than the release, because of its compaction. Commit `5fccb99a` corrects that. In three
alternating runs its p99 was 67, 83 and 60 s against the release's 82, 64 and 58, and its p50 10, 12 and 7.2 s against 14, 9.5
and 9.4, at a steal of 0.5 to 3.6 cores.

| On the disk | 0.3.0, 75,000 ops/s | `0d930b46` | 0.3.0, 150,000 ops/s | `0d930b46` |
|---|---|---|---|---|
| Achieved, 1,000 ops/s | 72, 75, 73 | 71, 73, 72 | 135, 145, 136 | 123, 128, 140 |
| Saved write p50, s | 0.089, 0.023, 0.030 | 0.039, 0.025, 0.038 | 7.8, 6.6, 11 | 18, 16, 13 |
| **p99, s** | 13, 13, 7.9 | **8.8, 9.3, 14** | 53, 70, 69 | **81, 81, 76** |
| p99 of all but the busiest 1% of disks, s | 4.7, 0.94, 3.7 | 4.1, 2.8, 5.1 | 19, 15, 21 | 26, 23, 22 |
| p99 of the shared disk, s | 0.61, 0.30, 0.61 | 1.4, 1.6, 1.0 | 1.6, 1.4, 1.8 | 3.3, 2.6, 2.0 |
| KB written for each operation | 8.3, 9.0, 8.4 | 8.2, 8.3, 8.2 | 4.6, 4.6, 4.2 | 4.2, 4.3, 4.3 |
| Generator lag p99, ms | 1.10, 0.11, 0.10 | 0.10, 0.10, 0.11 | 0.22, 0.19, 0.61 | 0.33, 0.15, 0.13 |
| Steal, cores | 4.55, 0.02, 0.05 | 0.02, 0.02, 0.05 | 0.10, 0.01, 1.11 | 0.50, 0.03, 0.01 |
