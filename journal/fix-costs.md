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
