# Runs of the main job

## Before the store's redesign

`bench/run-fleet` on one quiet 32-core machine: 150,000 ops/s for 60 s after a warm-up of 40 s, with the two
commits alternating. Each uses its own generator, so 7db6a38 has single-writer disks and real takeovers. No
answer was wrong, and no node was fenced or excluded. The runs on the disk also passed `check` and the read-back.

| On the disk | a6518d9 | 7db6a38 |
|---|---|---|
| Saved write p50, s | 1.6, 3.3, 3.1 | 4.1, 3.7, 4.5 |
| p99 | 23, 27, 29 | 29, 31, 30 |
| p99.9 | 25, 28, 31 | 30, 33, 31 |
| Cores of hosts + targets | 7.9 + 5.1, 7.3 + 4.7, 7.2 + 4.8 | 8.0 + 4.8, 7.6 + 4.7, 7.3 + 4.4 |
| KB written + read per operation | 6.8 + 1.6, 5.9 + 1.7, 6.0 + 1.6 | 6.2 + 1.7, 6.1 + 1.8, 5.8 + 1.8 |
| Write requests per operation | 0.052, 0.027, 0.031 | 0.032, 0.027, 0.022 |
| Generator lag p99, ms | 0.38, 0.31, 0.33 | 0.46, 0.36, 0.48 |
| Steal, cores | 0.05, 0.04, 0.02 | 0.04, 0.05, 0.16 |

| In memory | a6518d9 | 7db6a38 |
|---|---|---|
| Saved write p50, ms | 2.0, 1.7, 1.4 | 1.8, 1.6, 1.9 |
| p99 | 13, 11, 6.0 | 10, 7.6, 11 |
| p99.9 | 39, 24, 10 | 19, 13, 23 |
| First write p50 | 0.29, 0.27, 0.24 | 0.33, 0.30, 0.32 |
| Cores of hosts + targets | 9.1 + 6.3, 9.0 + 6.4, 9.1 + 6.7 | 9.2 + 6.5, 9.2 + 6.7, 9.2 + 6.4 |
| Generator lag p99, ms | 1.3, 1.2, 0.49 | 1.0, 0.65, 1.0 |
| Steal, cores | 0.54, 0.11, 0.03 | 0.12, 0.04, 0.23 |

Both commits overload the disk. The backlog of 7db6a38 is longer in all three pairs; the cause was not traced.
Candidates are the parity of batches and checkpoints, the stamps, and the metadata that is now written in place
at once. In memory only a first write is measurably slower, by 0.05 ms.

Under a backlog the bytes per operation are presumably low because hosts merge overwrites, and batches are
large. They do not show what the store needs without one.

One target alone carries the same job on this disk without a backlog, at 4.6 + 1.0 KB per operation
([exact-floor](exact-floor.md#where-the-position-is-kept)). That is 690 MB/s over 16 GiB, while two stores
reach only about 900 MB/s over 32 GiB.

## The cost of closing the known losses

328edd5 against 7e79ceb, which adds attachments, pairs and store format 4. `bench/run-fleet /dev/shm/fleet`: 150,000 ops/s with the stores in memory,
on an idle virtual machine with 32 cores. The runs alternated. Each verified every read, passed `check`, and read all data back after a restart.

| | 328edd5 | 7e79ceb |
|---|---|---|
| Saved write, p50, ms | 1.45, 2.46, 1.48 | 1.54, 1.52, 1.48 |
| Saved write, p99, ms | 3.98, 14.94, 4.15 | 4.72, 5.44, 4.88 |
| Saved write, p99.9, ms | 6.62, 34.08, 6.32 | 7.37, 14.02, 8.78 |
| Generator lag, p99, ms | 0.51, 1.39, 0.59 | 0.67, 0.72, 0.70 |
| Cores of hosts and targets | 15.7, 16.4, 15.5 | 15.7, 15.6, 15.7 |
| Migration pause, p50, ms | 2.4, 3.9, 2.6 | 7.7, 6.8, 8.2 |
| Migration pause, p99, ms | 4.9, 18.5, 7.8 | 16.3, 16.3, 16.5 |
| Steal, cores | 0.02, 0.45, 0.04 | 0.06, 0.02, 0.09 |

The second run of 328edd5 proves nothing, because of its steal time. Against the other two, the p99 is about 0.8 ms worse at equal CPU time; the cause
was not traced. The migration pause now includes `handover`, whereas the takeover used to follow it, in the destination's first write.

## The generational store on the disk

Three alternating runs of 60 s with [`bench/run-fleet --no-read-back`](../docs/reference/benchmarks.md#the-main-job-in-one-command). Steal
time was at most 0.21 cores, and the generator's lag at most 0.34 ms at p99. No node was fenced or excluded.

| | Release 0.1.0 | Commit `f163d2b` | Target |
|---|---|---|---|
| **150,000 ops/s: saved write p99** | 25, 27, 28 s | **22, 27, 22 s** | 2 ms, missed |
| p50 | 2.0, 2.1, 1.5 s | 1.0, 1.3, 0.8 s | |
| KB written + read per operation, with a backlog that merges overwrites | 6.5 to 6.7 + 1.7 | 5.8 to 6.1 + 0.0 | 7.7 + 1.1 |
| **75,000 ops/s: saved write p99** | 302, 279, 141 ms | **38, 82, 54 ms** | 2 ms, missed |
| p50 | 1.6, 1.9, 1.7 ms | 1.6, 2.0, 1.5 ms | |
| p99 of the median second | 2.7, 10, 3.0 ms | 2.9, 6.2, 2.8 ms | |
| KB written + read per operation | 9.5 to 9.7 + 1.8 | 8.2 to 8.4 + 0.0 | |
| Write requests per operation | 0.25 to 0.30 | 0.38 to 0.46 | |
| Cores of hosts + targets, with polling | 5.3 + 5.9 | 5.3 + 5.9 | |

The fixes of 0.2.0 write a sixth more to the disk, mostly for the log's end markers and parities, which the other figures of this section do not include. Three alternating runs
of 25 s show that. They ran on an otherwise idle machine of the same kind, with `bench/run-fleet --rate 75000 --warmup 10 --duration 25 --no-read-back`. The first had high steal time.

| 75,000 ops/s | Commit `3321fdc` | Commit `644e3c9` |
|---|---|---|
| Saved write p50 | 1.5, 1.4, 1.6 ms | 1.5, 1.7, 1.7 ms |
| Saved write p99 | 15, 3.5, 3.4 ms | 3.3, 3.6, 3.7 ms |
| KB written per operation | 8.5 to 8.7 | 10.0 to 10.1 |
| Cores of hosts + targets | 5.0 to 5.3 + 5.8 to 6.0 | 5.0 to 5.6 + 6.0 |

On a machine whose disk throttles later, four single runs at 150,000 ops/s wrote 7.5 to 7.8 KB per operation and read at most 0.2.
The only one without other load or high steal time had a p99 of 6.6 ms. With the
store 75% full, one run of 40 s at 60,000 ops/s took 9.7 + 0.0 KB, against 16.9 + 8.3 for release 0.1.0.

These figures are older. Unless a row names a commit, they and the variants are from `926943f`:

| Offered ops/s | Seconds | Saved write p50, ms | p99 | p99.9 | Cores: hosts, targets |
|---|---|---|---|---|---|
| One client, three runs, stores of 2 GiB | | 0.45, 0.43, 0.40 | | | |
| 25,000, before compaction starts | 6 | 1.1 | 2.0 | 3.3 | 2.1, 4.6 |
| 50,000, three runs | 10 | 1.3, 2.0, 1.2 | 2.4, 7.9, 2.5 | 6.4, 11, 5.1 | 4.1, 5.7 |
| 150,000 in memory, three runs of `7db6a38` | 60 | 1.8, 1.6, 1.9 | 10, 7.6, 11 | 19, 13, 23 | 9.2, 6.5 |
| 150,000, half size | 6 | 2.2 | 5.2 | 7.2 | 9.1, 5.9 |
| 200,000, in memory | 6 | 3.6 | 22 | 37 | 10.5, 6.0 |

![Saved-write latency against the achieved rate, before the generational store](figures/latency.svg)

### Variants

Half size, one run of 5 or 6 s each. The target is a p99 of 3 ms at 150,000 ops/s, or at 80% of the
variant's disk limit. It counts as missed for every variant: five reach 3 ms, but only at the lower rate
of this table.

| Variant | Saved write p50; p99 in ms, at 50,000 ops/s | At a higher rate |
|---|---|---|
| Working set twice the host caches (`host.cache_size=32M`) | 1.2; 2.6 | 100,000: 1.6; 3.9 |
| Store 75% full | At 25,000: 1.1; 2.7 | 40,000, or 780 MB/s on the disk: 1.3; 4.5 |
| Bursts of twice the rate | 1.4; 5.0 | |
| Misaligned sizes up to 1 MiB, the same bytes | 1.4; 6.4 | 100,000: 2.0; 8.4 |
| A flush after every write | 1.4; 5.1 | |
| 90% cold reads (`host.cache_size=32M`) | 1.2; 2.2 | 150,000: 2.6; 9.8 |
| Sequential streams | 1.2; 2.6 | 100,000: 1.3; 7.3 |
| Evacuation of a host | 1.2; 2.3 | |
| During `fencevol scrub` (commit `2c2250e`) | 1.3; 7.1 | |

## The steps of a saved write

At `926943f`. A saved write is two requests, each with a wake-up of the host and of the client (0.2 ms for the write).
Its flush then takes these steps. The times are means in microseconds, with two threads on each target.

| Step | Work | One client | 100,000 ops/s |
|---|---|---|---|
| Host to primary | Copy, encrypt, send; receive, decrypt, check the locks | 40 | 167 |
| Primary to backup | Checksum, copy into the batch, submit it; encrypt, send, receive, decrypt | 80 | 173 |
| Wait for the batch in flight | | 10 | 238 |
| Log write, on both targets at once | A write and a flush in the one queue, and two interrupts | 185 | 479 |
| Acknowledgement and commit | Send, receive, update the index | 29 | 191 |
| Primary to host | Send, wake the host, decrypt | 79 | 210 |

## After the work on the data paths

328edd5 against d2ddd903, in memory at 150,000 ops/s, on an idle virtual machine with 32 AMD EPYC cores whose memory had been touched once. Each run
measured 60 s after a warm-up of 40 s. `bench/run-fleet` and the generator of d2ddd903 drove both, with the same CPU placement, and with `--plain-names` for 328edd5.
The rows are in the order of the runs, and none was left out. Times are in ms.

| Commit | ops/s | Saved write p50 | p99 | p99.9 | Maximum | Cores of hosts + targets | Generator lag p99 | Steal, cores | Shared block; cold read; migration, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 328edd5 | 150,050 | 1.53 | 5.73 | 24.90 | 48 | 9.5 + 6.6 | 0.23 | 0.34 | 7.44; 4.18; 7.34 |
| d2ddd903 | 149,909 | 1.04 | 3.10 | 9.83 | 44 | 8.7 + 6.0 | 0.21 | 0.41 | 2.80; 1.97; 15.86 |
| 328edd5 | 149,980 | 1.26 | 3.31 | 6.39 | 28 | 9.3 + 6.5 | 0.10 | 0.08 | 3.21; 2.93; 4.92 |
| d2ddd903 | 150,064 | 0.96 | 2.67 | 4.46 | 47 | 8.8 + 6.0 | 0.10 | 0.07 | 2.77; 1.63; 12.26 |
| 328edd5 | 150,044 | 1.12 | 3.13 | 7.70 | 41 | 9.1 + 6.8 | 0.09 | 0.02 | 2.42; 2.69; 4.75 |
| d2ddd903 | 150,082 | 0.78 | 1.95 | 3.05 | 13 | 8.4 + 6.0 | 0.09 | 0.01 | 1.88; 1.18; 7.80 |

No answer was wrong, and no node was fenced or excluded. Only the last two runs included `check` and the read-back, which passed.

The first two runs prove nothing, because of their steal time. In the other two pairs the p99 fell by 0.6 and 1.2 ms, and the CPU time by 6 and 9%. Both commits became faster as the steal
time fell, so only adjacent runs compare. The targets of 1.5 ms and of 1.3 times the floor's cores are missed; the floor was not run in this series. The migration pause is
1.6 to 2.5 times as long. [Inline I/O](target-data-path.md#variants) is part of the gain, and applies only to tmpfs.

## With three data threads

328edd5 against 433ab5be, by the method of the previous section, with the generator of 433ab5be.

| Commit | ops/s | Saved write p50 | p99 | p99.9 | p99 without the busiest 1% of disks | Cores of hosts + targets | Generator lag p99 | Steal, cores | Shared block; cold read; migration, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 328edd5 | 150,008 | 1.34 | 3.90 | 7.08 | 3.85 | 9.1 + 6.6 | 0.09 | 0.03 | 4.26; 3.74; 7.54 |
| 433ab5be | 150,001 | 0.93 | 2.61 | 6.46 | 2.62 | 8.5 + 6.0 | 0.10 | 0.07 | 3.19; 1.55; 15.93 |
| 328edd5 | 150,028 | 1.30 | 3.59 | 6.23 | 3.60 | 9.2 + 6.6 | 0.10 | 0.13 | 3.19; 3.03; 8.09 |
| 433ab5be | 150,030 | 0.92 | 2.74 | 4.85 | 2.72 | 8.7 + 6.0 | 0.10 | 0.04 | 2.95; 1.56; 12.78 |
| 328edd5 | 149,970 | 1.28 | 3.77 | 6.95 | 3.77 | 9.0 + 6.7 | 0.09 | 0.03 | 4.05; 3.51; 5.11 |
| 433ab5be | 150,011 | 0.84 | 2.80 | 4.49 | 2.77 | 8.5 + 6.0 | 0.09 | 0.02 | 3.52; 1.65; 10.35 |

No answer was wrong, and no node was fenced or excluded. No run included `check` or the read-back. The median p99 is 27% lower than the release's, and the CPU time 8%.
d2ddd903 ran in another series, so these runs show no gain or loss against it. The disk, the floor and the variants were not run on 433ab5be.

One run of 433ab5be with `--backup 100 --warmup 20 --duration 15` reached its timeout of 105 s and printed no figures. Without the backup it would take about 65 s.
`run-fleet` was waiting for a thread, presumably that of the backup, which creates 2,400 snapshots in sequence and cannot be interrupted during that or an export.
It was slow, not hung: see [the full fleet](snapshot-streams.md#the-full-fleet).

## Release 0.3.0

328edd5 against the code of d212068c, which has four data threads on each target, by the same method. These runs replace the previous section's in the manual, and one run
of 30 s of a4858ee4 (a p99 of 2.41 ms on 16.3 cores). The release's code differs from d212068c only by `pair reopen --timeout`. The rows are in the order of the runs, and none was left out.
Plain runs measured 60 s, those with `--backup 100` 20 s, and that of 256 hosts and 10,000 disks 30 s.

| Run | ops/s | Saved write p50 | p99 | p99.9 | p99 without the busiest 1% of disks | Cores of hosts + targets | Generator lag p99 | Steal, cores | Shared block; cold read; migration, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 328edd5 | 150,033 | 1.85 | 12.45 | 46.66 | 12.26 | 9.1 + 6.4 | 0.86 | 2.09 | 12.52; 6.95; 11.73 |
| d212068c | 149,981 | 0.86 | 2.54 | 5.11 | 2.52 | 8.3 + 7.9 | 0.26 | 0.49 | 2.52; 1.57; 12.19 |
| With a backup | 150,073 | 0.86 | 3.24 | 15.79 | 3.15 | 9.3 + 7.9 | 0.09 | 0.03 | 2.11; 2.74; 15.55 |
| 328edd5 | 150,097 | 1.59 | 4.55 | 17.96 | 4.62 | 9.3 + 6.5 | 0.35 | 0.56 | 4.42; 4.03; 6.91 |
| d212068c | 150,012 | 0.75 | 1.60 | 2.52 | 1.60 | 8.2 + 7.9 | 0.09 | 0.05 | 1.51; 0.93; 8.06 |
| With a backup | 149,907 | 1.20 | 5.87 | 20.19 | 5.87 | 9.5 + 8.0 | 0.40 | 0.64 | 3.41; 5.11; 40.40 |
| 328edd5 | 149,918 | 1.42 | 3.75 | 12.58 | 3.82 | 9.2 + 6.5 | 0.10 | 0.10 | 3.77; 3.42; 6.19 |
| d212068c | 149,931 | 0.87 | 2.24 | 13.70 | 2.20 | 8.4 + 7.9 | 0.14 | 0.19 | 2.47; 1.41; 11.14 |
| With a backup | 150,120 | 0.78 | 2.21 | 14.29 | 2.16 | 9.2 + 7.9 | 0.09 | 0.01 | 2.06; 1.91; 9.13 |
| 256 hosts | 149,865 | 0.94 | 3.06 | 16.52 | 3.01 | 10.8 + 7.9 | 0.11 | 0.03 | 2.80; 2.28; 12.63 |
| Floor, 10 s | 150,000 | 0.66 | 1.15 | 1.85 | | 5.5 + 2.6 | 0.09 | 0.03 | |
| Floor | 150,000 | 0.68 | 1.36 | 2.70 | | 5.6 + 2.7 | 0.10 | 0.05 | |
| Floor | 150,000 | 0.61 | 1.00 | 1.32 | | 5.3 + 2.6 | 0.08 | 0.01 | |

No answer was wrong, and no node was fenced or excluded. No run included `check` or the read-back.

- Four runs have over 0.3 cores of steal, and prove nothing. In the one valid pair the p99 is 40% lower than the release's, and the p99.9 is no better.
- Hosts and targets use 3% more CPU time than the release, and twice the floor's. The targets' share rose from 6.0 to 7.9 cores with the fourth data thread.
- The snapshots' creation took 14.6, 18.4 and 10.0 s of the warm-up of 40 s, so it ended before each measurement. The one valid pair has a ratio of 0.99. That is weak evidence: against
  the best plain run, the two valid backup runs have 2.0 and 1.4, and the exports reached only 19, 13 and 20 of the permitted 100 MB/s.
- The main job on the disk was not run, for lack of time. `fencevol-bench disk --rates 700 --duration 8` then sustained 428 MB/s over 32 GiB, while 75,000 ops/s need about 700.

## Earlier runs on the disk

[Performance](figures/main-job.md) has the alternating runs of d2ddd903 and 328edd5, which replace these.

Series of three runs, with `bench/run-fleet DIR --rate RATE --no-read-back`. Both commits predate `328edd5` and the CPU placement.

| Offered ops/s | Commit | Seconds | Saved write p50 | p99 | KB written per operation | Target for the p99 |
|---|---|---|---|---|---|---|
| 150,000 | `f163d2b` | 60 | 1.0, 1.3, 0.8 s | 22, 27, 22 s | 5.8 to 6.1, with a backlog that merges overwrites | 2 ms: missed |
| 75,000 | `f163d2b` | 60 | 1.6, 2.0, 1.5 ms | 38, 82, 54 ms | 8.2 to 8.4 | 2 ms: missed |
| 75,000 | `644e3c9` | 25, after a warm-up of 10 | 1.5, 1.7, 1.7 ms | 3.3, 3.6, 3.7 ms | 10.0 to 10.1 | 2 ms: missed |

One run of 6 s of `4f05f45a` at 75,000 ops/s, with stores of 8 GiB and a warm-up of 3 s, was draining a backlog and had a p99 of 12 s. It wrote 9.6 KB per
operation, which misses the target of 7.7.
