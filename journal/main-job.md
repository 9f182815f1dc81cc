# The main job before the store's redesign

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
