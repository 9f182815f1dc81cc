# Handovers and crashes of a host

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

## Speed

`bench/measure_attachments.py DIRECTORY --repeat-count 40` measures the pause from the reply to the
source's last, unflushed write until the reply to the destination's first write. The whole cluster ran
on four cores of an overloaded machine, with encryption and both stores on one disk. The ranges cover three runs.

| Disks at once | Median | 90th percentile | Maximum |
|--:|--:|--:|--:|
| 1 | 3.9 to 6.2 ms | 10.5 to 11.4 ms | 14 to 26 ms |
| 38 | 13 to 18 ms | 19 to 133 ms | 28 to 291 ms |

`bench/measure_crash_restart.py DIRECTORY` measures the time from `kill -9` of a host with 38 attached disks until all of them answer again, and compares
their unflushed data. These are three runs each on the same machine, with the stores in memory and no other load on the cluster.

| Dirty data | Drain | Outage |
|--:|--:|--:|
| 2.4 MiB | 16 to 34 ms | 1.18 to 1.22 s |
| 152 MiB | 465 to 513 ms | 1.24 to 1.36 s |

The crash log takes 3 to 5% of the hosts' processor time in `fleet --scale 16`, by `perf`. On one disk it adds 9 to 27% for small writes with flushes, and 22 to 43% for sequential writes.
