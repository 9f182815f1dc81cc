# Snapshots

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

All nodes and clients ran on 4 cores of a 32-core AMD EPYC that other jobs had oversubscribed two to five
times, with the stores on tmpfs. So the figures include waits for a processor, and omit those for a disk.
Every read was verified. [The journal](../snapshot-streams.md) has the single runs.

## Commands

`bench/measure_snapshots.py DIR --large-size-mib 1024`, the worse of two runs, in seconds. The disks are full.

| Command | 32 MiB, 1 clone | 1 GiB, 2,400 clones |
|---|---|---|
| `snapshot create` of a running disk | 0.13 | 0.06 |
| Its client's slowest write, in ms; without a command | 9.6; 4.9 | 7.7; 3.5 |
| `snapshot list` with the space | 0.08 | 0.05 |
| `snapshot delete` of a running disk, after writes to 16 MiB | 0.21 | 0.11 |
| Its client's slowest write, in ms | 15 | 15 |
| `snapshot rollback` | 0.05 | 0.05 |
| `disk clone` | 0.05 | 0.54 |
| Each clone opens, reads 4 MiB of the template, and saves a block; four at a time on two hosts (one run) | 0.03 | 20 |
| A snapshot of each clone; their deletion | 0.04; 0.05 | 1.7; 2.5 |
| Deletion of the clones; of their template's snapshot, which copies its blocks | 0.04; 0.32 | 1.3; 6.8 |
| `snapshot export` piped into `snapshot import`, full | 0.57 | 9.8 |
| The same for 1% of the blocks | 0.08 | 0.27 |

The pause does not grow with the disk. On commit 5412bf3f, with 8 cores at a load average of 35, the client's slowest write during five creations took 0.4 to 1.9 ms for a disk of 32 MiB,
and 0.4 to 1.5 ms for one of 4 TiB with 32,768 mapped extents.

## Chains

`bench/measure_layers.py DIR --size-mib 128`, one run. Every layer has blocks in every extent, which is the
worst case. Each figure is the host's processor time for one request, in microseconds.

| Request | 1 layer | 2 layers | 32 layers |
|---|---|---|---|
| Cached 4 KiB read | 5.4 | 4.1 | 9.1 |
| Uncached 4 KiB read | 25 | 27 | 48 |
| First 4 KiB read of an extent | 52 | 115 | 416 |
| Uncached 1 MiB read | 1,225 | 1,055 | 1,657 |
| 4 KiB write | 10 | 10 | 9 |
| 512-byte write to an uncached block | 25 | 100 | 132 |

## The fleet job

`bench/run-fleet DIR --scale 16 --no-pin --store-gib 48 --warmup 10 --duration 8 --backup 20` takes a snapshot of each of the 150 VM disks
during the warm-up, at 9,400 operations per second, and then exports them at 20 MB/s. The runs alternated.

| Three runs each | Cores of the hosts | Cores of the targets | Saved write: p50, in ms | p99 |
|---|---|---|---|---|
| Without `--backup` | 0.3 to 0.4 | 0.4 to 0.5 | 0.48, 0.56, 0.56 | 6.2, 6.9, 6.4 |
| With it | 0.6 | 0.7 to 0.8 | 0.83, 0.82, 0.86 | 8.4, 7.3, 7.4 |

The other jobs' load dominates the p99, so its ratio of 1.1 to 1.4 does not predict that of an idle machine.
