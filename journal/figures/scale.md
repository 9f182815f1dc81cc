# Transfers, commands, memory and many hosts

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

The machine and settings are those of [performance](main-job.md#method), unless a section says
that the machine was busy: then it had a load average of 25 to 60. The transfers and commands are from
commit `2c2250e` or shortly before it. A single value is one run.

## Transfers and commands

```
bench/time_operations.py /var/tmp/operations --size-mib 512
```

It uses 16 hosts with 256 MiB of cache. Writes end with a flush, and each read runs on a host that has
not accessed the disk. A recently written block may come from the target's cache.

| Sequential transfer | MB/s |
|---|---|
| fio, first write, 1 MiB at depth 8 | 380 |
| fio, overwrite | 423 |
| fio, read, 1 MiB at depth 8 | 444 |
| fio, read at depth 1: 1 MiB; 128 KiB; 4 KiB | 342; 241; 32 |
| fio, 8 disks on 8 hosts: write; read | 724; 1,683 |
| `nbdcopy` to a disk; from it | 237; 478 |
| `qemu-img convert` to a disk; from it | 432; 581 |

The times include each program's start. One disk is far below the device's rate, because the host's
one thread is saturated: about a quarter of its time is copies, a third the two sockets, and 15% TLS.

| Range operation on a disk of 1 TiB with 32,768 mapped extents | Time |
|---|---|
| Block status of all of it, from another host | 0.11 s |
| Trim of the mapped 32 GiB; of 992 GiB of holes | 0.36 s; 0.11 s |
| `disk delete` | 0.18 s |

| Command | 2,400 disks | 24,000 disks |
|---|---|---|
| `disk create`, all at once | 0.42 s | 3.8 s |
| `disk create`, one more | 22 ms | 18 ms |
| Open and close one | 2.6 ms | 2.5 ms |
| `disk list` | 23 ms | 77 ms |
| `status` | 18 ms | 17 ms |
| `check`, with empty disks | 0.21 s | 0.92 s |
| `disk delete`, all at once | 0.25 s | 2.9 s |

## 256 hosts, 10,000 disks, 32 TiB

```
bench/run-growth /var/tmp/growth
```

Each host has 64 MiB of cache. The results are for `fencevol-bench run fleet --disks 10000` at
[half size](main-job.md#method), with 6 s for each rate.

| Offered ops/s | Saved write p50 in ms, two runs | p99 | Cores: hosts, targets |
|---|---|---|---|
| 50,000 | 1.4, 1.4 | 10, 5.1 | 5.8, 5.7 |
| 150,000 | 11, 8.5 | 224, 185 | 12.1, 5.4 |

The target of 5 ms at 150,000 ops/s is missed. At that rate the hosts wait for a processor for almost as
long as they run. No answer was wrong and no client saw an error.

The prefill overloads the thread of the metadata shard. At commit `aed6d1c`, four prefills with the stores in
memory excluded no target and fenced no host. On 12 busy cores that thread still sees a replication link up to
0.8 s late, which the monitors [tolerate](../rules/membership.md#targets), and its disk's completions up to 0.2 s late.

## Memory of a host

```
bench/measure_host_memory.py /dev/shm/memory [--cache-mib 4096]
```

The table gives the peak resident size beyond `host.cache_size`, in MiB, on a busy machine. The last load misses the target of
128 MiB. The column for 4 GiB is of an earlier release, whose hosts took about 20 MiB less.
The loads follow each other on one host, and every read is verified.

| Load | Cache of 256 MiB | Default cache of 4 GiB |
|---|---|---|
| 40 disks write to 280,000 extents, which is more than `host.max_locks` | 63 | cache not full |
| They overwrite the cache's size, and flush at once | 78 | 57 |
| Another host reads their dirty blocks; they read the cache's size; a dirty disk is closed | 81 | 57 |
| 2,400 disks each write 128 KiB at once, are throttled, and flush | 143 to 164, four runs | 108 |

Locks count toward the cache's size, up to half of it: 262,144 locks displace 68 MiB of blocks. A
cache of less than 136 MiB therefore needs a lower `host.max_locks` for this bound. Each busy disk beyond
those of the last row takes an estimated 12 KiB. A larger
`host.writeback_window` or `data_shard_count` allows more [writes in flight](../rules/locks.md#cache-and-write-back), which are
copies outside the cache.

## Index memory and restart of a target

```
build/bin/fencevol-restart-bench /var/tmp/store --fill 1T
build/bin/fencevol-restart-bench /var/tmp/store    # several times
```

The first command builds a synthetic, dense index and its real checkpoint stream in a sparse file,
with uniform overwrites, the default three shard groups, and the header blocks of every segment. The
second times the store's recovery, and then writes an almost full log of 475 MiB for each group, which
adds 1.5 GiB to the file. Every run but the first therefore includes the replay. These are three such
runs each, with an otherwise idle disk and a load average of 10.

| Live data | Recovery | Read from the disk | Peak memory |
|---|---|---|---|
| 1 TiB | 6.6, 5.8, 5.5 s | 4.8 GiB | 2.35 GiB (target 2.5: met) |
| 2 TiB | 9.4, 9.9, 9.0 s | 7.5 GiB | 4.6 GiB |
| 8 TiB, **extrapolated** | 31 s (target 30 s: missed) | 24 GiB | 18 GiB |

Each TiB adds 3.6 s, in which recovery reads 2.7 GiB, at 0.8 GB/s, and each group's thread computes for
2.7 s. A sparsely written extent costs more memory for each block; see [store](../rules/store.md).

## 1,024 simulated hosts

```
FENCEVOL_HOST_COUNT=1024 build/tests/simulation_test --gtest_filter='ManyHosts*'
```

The times are CPU seconds of all nodes and the simulator together, on the busy machine.

| Phase | 64 hosts | 256 | 1,024 |
|---|---|---|---|
| 2 s without I/O | 0.08 | 0.41 | 2.3 |
| Every host opens the same disk, in turn | 0.10 | 0.60 | 5.6 |
| The same without the idle cost of that time | 0.09 | 0.44 | 2.0 |
| One write to a block that all hosts cache | 0.001 | 0.003 | 0.02 |
| Target failover, and a saved write on every host | 0.03 | 0.17 | 1.5 |
| A quarter of the hosts is fenced | 0.12 | 0.62 | 5.0 |

In simulated time, joining (0.36 s) and fencing (1.5 s) do not depend on the size, and each open takes 3 to 4 ms.

### With 32 pairs

```
FENCEVOL_HOST_COUNT=1024 FENCEVOL_PAIR_COUNT=32 build/tests/simulation_test --gtest_filter='ManyPairs*'
```

Each host has one disk, and 3,037 memberships result. The run takes 4 minutes and 28 GiB, and checks the history of every pair.

| Phase | Simulated seconds |
|---|---|
| Start | 1.3 |
| A target is killed, until every host has saved and read a write | 0.04 |
| The same for the other hosts, after a whole pair is killed | 0.04 |
| 256 hosts lose power, until other hosts have read their disks | 1.6 |

The loss of a monitor fences no host. [Separate machines](machines.md#each-role-against-the-size) have each role's cost.
