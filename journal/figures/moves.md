# Moving disks

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

## Speed

`bench/measure_move.py DIRECTORY` moves full disks, closed and under a verifying fio with 16 random 4 KiB requests in flight.
The whole cluster ran on four cores of an overloaded machine, with encryption and its stores in memory. The ranges cover three runs.

| Disk | Load | Time | Pause | Slowest request |
|---|---|--:|--:|--:|
| 64 MiB | None | 0.4 to 0.7 s | | |
| 64 MiB | 2,000 writes/s | 0.7 to 1.3 s | 7 to 13 ms | 18 to 47 ms |
| 64 MiB | 20,000 to 24,000 writes/s | 2.5 to 3.8 s | 8 to 10 ms | 35 to 38 ms |
| 2 GiB | None | 17 to 30 s | | |

The pause does not grow with the disk. It includes about six commits, so it exceeds 100 ms if a commit takes over 15 ms.
