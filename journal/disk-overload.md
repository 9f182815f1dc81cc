# The fleet on a disk that cannot carry it

## Problem

On such a disk, d2ddd903 had a longer backlog than the release 328edd5, also for the quiet disks (K740). The cause was unknown.

## Method

`bench/run-fleet DIR --rate RATE --warmup 20 --duration 40 --no-read-back` on a new cluster, on a virtual machine with 32 cores and one disk. `fencevol statistics` and the
device's counters were sampled every 5 to 8 s. The disk alternates between 700 to 1,300 MB/s and periods of 15 to 30 s at 330 to 550. Which periods fall into the
measurement decides a run's p99, so the samples say more than the totals. `fencevol-bench disk` was not run beside these series.

At 75,000 ops/s both targets together append 455 MB/s, of which the quiet disks and the metadata are about 300. Compaction adds 120 to 140. Below about 430 MB/s no
scheduler can therefore protect the quiet disks.

## Causes

| Suspect | Finding |
|---|---|
| The prewriter | **Confirmed.** It wrote as much as the log for the first 55 to 65 s, through the prefill and the warm-up |
| The scheduler is not work-conserving | No. The disk's rate was the same without it |
| The scheduler does not limit at all | **Confirmed, and not expected.** A busy disk's fair share was below the minimum rate of 1 MB/s. The queue stayed, and the controller took it for latency: `scheduler.latency_rise` was 950 and 1,348 in two runs. The log then held every host's window, 3 to 6 s, and all disks waited for it |
| More and smaller records | No. Under a backlog the log writes at most about 1.05 bytes for each byte of data, as the release does |

Four of that series' six runs had 5 to 12 cores of steal time, so its latencies are not quoted.

## The queue stays at the hosts

| Change | Why |
|---|---|
| The primary compares its uncommitted blocks with one batch of 1 MiB | A shorter queue is latency, whatever its delay. It needs no guess from a stable delay, which only the link's controller keeps |
| The minimum rate is 4 blocks per second, not 250 | It must be below the share of each disk when all of them overload the log |
| The burst is 250 ms of the rate, between 16 and 128 blocks | With 128, a quiet disk would notice a limit only after 10 s |
| A flush that has waited for 10 s gets 1 MB/s; after 20 s if its host has 16 blocks in flight | See below |

By itself, in the simulator (`SevereOverload`):

| The disk carries | | Before | After |
|---|---|---|---|
| 114% of the quiet disks' load | The quiet disks' p99, ms | 1,210 | 86 |
| | The p99 of all, ms | 1,252 | 3,569 |
| | Blocks per second, of 6,000 | 5,860 | 5,684 |
| 60% of it | Blocks in the log's queue | 20,472 | 288 |

The busiest 1% of disks have 40% of the writes. A fair share moves the whole backlog to them, so **it raises the p99 of all disks**, and lowers that of the others. The throughput
falls by 3%, because the batches are smaller.

The flushes took five attempts, of which the third and the last are in the history. Each was run once with `bench/measure_overload.py --disk-rate 45 --lead-time 2 --warmup 5 DIR --scale 4 --store-gib 8 --working-set 4G --duration 65`, about
three times the disk's rate. The release fails that run too: its shared disk has no reply for 60 s.

| Rule | Result |
|---|---|
| None | A request of a private disk took 60 s. A full-size run at 150,000 ops/s failed too; its message was not kept |
| 1 MB/s after 10 s | All disks became overdue, the queue returned to the log, and a request of the shared disk took 60 s. The prewriter's reads also lowered the throughput in that run |
| The same, only below 16 blocks in flight | A private disk again: its neighbours kept the 16 blocks in flight. The full-size run passed |
| Counted from the last completed flush, and after 20 s in any case | The same. I had taken the stall for a lack of progress, but it is the age of one request |
| **Counted from the oldest flush, and after 20 s in any case** | Passed, with a p99 of 51 s on the shared disk |

## A new store is written once

A torn write must leave no [zeros](store-zeros.md), so each segment was filled before its first use.

| Option | Assessment |
|---|---|
| Trust the holes that the file system reports | Not built. It does nothing for a block device, and a copy or a cached page hides a hole |
| Accept zeros in unfilled segments | Not built. It reopens K77 |
| **Write a batch's body, and then its header** | Chosen for segments that a batch of at least 128 blocks starts. The old end marker proves the end of the log until the batch is complete. The format and recovery are unchanged |

One bad marker before zeros would need the peer, so the rest of the segment is filled before the log becomes idle. It stays unfilled only between two consecutive writes. A crash there
and a bad marker wait for the peer or the operator, as a torn batch and a bad block already do (K209).

| The rest of a segment that the log leaves | Bytes of the log for each byte of data, under a backlog |
|---|---|
| Is filled at once | 1.22 to 1.24 |
| Stays, and is forgotten | The prewriter later read each whole segment. On the limited disk the other writes fell from 85 to about 70 MB/s |
| **Stays, and the pool remembers where it starts** | 1.06 to 1.10, and 0.05 to 0.10 for the prewriter, instead of 1.0 |

A new store: `bench/measure_overload.py --disk-rate 45 --warmup 6 --lead-time 3 DIR --scale 16 --duration 14`, three concurrent runs of each version on a busy machine. The scheduler's change is included.

| Saved write p99, ms | Release | Before | After |
|---|---|---|---|
| All disks | 49, 55, 66 | 2,919, 2,164, 1,535 | 207, 428, 363 |
| Quiet disks | 47, 52, 61 | 734, 463, 188 | 184, 344, 289 |

The release is still faster there, presumably because the prewriter runs until the batches have grown to 128 blocks. It also runs while the disk is fast, at up to 520 MB/s, and stores above 2 TiB always use it.
A lower threshold was not tried: it would add a sync to the commits of a healthy disk.

With the threshold at one block and every segment raw, 200 simulator seeds and 90 seeds of the store's model passed. In its first form, with one step instead of two, 9 of the 57 tests of `raw_segment_test.cpp` fail.

## Both changes

The runs alternated in this order, and none was left out. "First" has no rule for flushes, and fills each segment's rest at once. "Second" is ecb3f242 before its last rebase, and lacks the rule for 20 s. Times are in s.

| ops/s | Version | Achieved | p50 | p99 | Quiet disks, p99 | Shared disk, p99 | KB per operation | Steal |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 75,000 | Release | 73,437 | 0.005 | 2.9 | 1.32 | 0.62 | 8.8 | 0.11 |
| | First | 74,334 | 0.032 | 4.5 | 0.27 | 0.19 | 8.4 | 0.11 |
| 150,000 | Release | 118,521 | 10.0 | 55 | 18.5 | 15.2 | 4.7 | 0.49 |
| | First | failed | | | | | | |
| 75,000 | Release | 75,229 | 0.150 | 8.2 | 1.60 | 0.80 | 8.4 | 0.09 |
| | First | 79,503 | 0.065 | 18.3 | 3.47 | 0.24 | 7.6 | 0.07 |
| 75,000 | Release | 74,685 | 0.102 | 9.9 | 1.37 | 0.53 | 8.3 | 1.05 |
| | Second | 75,266 | 0.033 | 13.0 | 0.79 | 0.36 | 8.6 | 0.70 |
| 150,000 | Release | 136,902 | 9.7 | 49 | 17.4 | 18.0 | 4.7 | 1.34 |
| | Second | 119,440 | 9.6 | 58 | 16.6 | 1.65 | 4.6 | 1.41 |
| 75,000 | Release | 74,655 | 0.125 | 4.6 | 0.88 | 0.44 | 8.6 | 0.09 |
| | Second | 74,249 | 0.015 | 2.8 | 0.79 | 0.77 | 9.4 | 0.07 |

Generator lag was 0.1 to 1.8 ms at p99. In the last six runs' samples with a fast disk at 75,000 ops/s, the median second had a p99 of 2.9 to 6.8 ms, and the release's 3.0 to 5.6. In those of 480 to 580 MB/s its p50 was 29 to 126 ms, and the release's 3 to 910.

On a limited disk at 65 MB/s, with `--scale 4 --rate 75000` in steady state, one concurrent run each at a steal time of 6 cores: the quiet disks had 1,678 ms with the release, 872 before and 501 after. All disks had 9.9, 5.9 and 5.5 s.

## What remains

- The goal of 7.7 KB is missed, and nothing was changed for it. With a fast disk an operation takes 6.1 KB of data and metadata, 2.0 for three blocks in each batch, and 1.8 for compaction. Under a backlog the second part
  vanishes by itself. Merging the background writes would save records, but no batch, so it was not built.
- Compaction takes a quarter of an overloaded disk, and has no rate.
- The quiet disks wait for two or three batches of 1 MiB, and for up to a second when the disk slows suddenly (K690).
