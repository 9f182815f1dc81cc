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
