# Stalls at faults, and overload

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

## Measured stalls

These are single runs of `fencevol-bench scenario NAME --rate RATE`, with 64 hosts and 2,400 disks, by
the method of [performance](main-job.md#method). The hosts hold 1.9 million lock records at full size
and 1.1 million at half size. At 150,000 ops/s the stores are in memory, because the disk does not
sustain that rate. Each longest stall is followed by that of the seconds before the fault.

| Scenario | Longest stall of | 50,000 ops/s, half size | 150,000 ops/s, in memory | Target |
|---|---|---|---|---|
| `host-killed` | I/O that needs none of its locks | 17 ms; 32 | 21 ms; 14 | 50 ms: met |
| | Its locks and disks | 1.46 s | 1.52 s | 2 s: met |
| `host-stopped` | I/O that needs none of its locks | Not measured | 26 ms; 146, and 88 ms; 174 | 50 ms: missed in one run of two |
| | Its locks and disks | 1.54 s | 1.56 and 1.50 s | 2 s: met |
| `target-killed` | All I/O | 59 ms; 20 | 109 ms; 14 | 0.5 s: met |
| `target-silent` | All I/O | 0.79 s; 8 ms | 1.08 s; 19 ms | 1.2 s: met |
| `target-drained` | All I/O | 23 ms; 9 | 44 ms; 31 | 100 ms: met |
| `monitor-killed` | All I/O | 8 ms; 5 | 17 ms; 17 | None visible: met |
| `resync` | Saved writes, p99 | 5.8 ms; 2.3 | 19 ms; 6.2 | 5 ms: missed |
| | Bytes copied, per changed byte | 1.09 | 1.24 | 2: met |

The two runs of `host-stopped` at 150,000 ops/s are of commit `aed6d1c`. Both stalled longer before the fault than
after it, so the miss cannot be told from the tail of that load.

`host-paused`, `primary-ahead` and `backup-behind` pass at 50,000 ops/s on the disk. In memory,
`host-paused` and `backup-behind` pass at 100,000. `primary-ahead` passes at 150,000 with stores of 24 GiB; with
16 GiB it fills them to 87%, and at 100,000 ops/s it ends in overload and fails its stall timeout.
`host-paused` and `primary-ahead` write more than the 6.25 GiB that a store of half size holds.

| Time after a target's failure, at 50,000 ops/s | Killed | Silent |
|---|---|---|
| The monitors have started new epochs | 40 ms | 695 ms |
| The new primaries have committed their logs | 42 ms | 697 ms |
| The hosts have reclaimed their locks | 57 ms | 756 ms |

The plot is from an earlier commit, at half size.

![Throughput and saved-write latency at 150,000 ops/s, while a target is killed and returns](../../docs/reference/plots/failover.svg)

A killed process's sockets close only after the kernel has freed its memory, at 0.2 s for each GiB of
small pages. The systemd unit and `fencevol cluster` therefore give a target's heap huge pages, with
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864`. Set that if you start a target
in another way.

## Overload

If the targets commit less than the clients write, the backlog stays in the hosts' caches, and nobody
is fenced. The [busiest disks wait](../rules/locks.md#fair-scheduling), for as long as the overload
lasts. A resync continues at half the rate of the commits or more, and adds to the load until it ends.

Memory stays bounded. In four runs of 40 to 320 s at two to five times the achieved rate, a host peaked
at 64 MiB above its cache of 64 MiB, and a target at 261 MiB above its cache of 256 MiB. The runs differ
in `--duration`, `--writes-per-flush` and `--first-write-rate`:

```
fencevol cluster up --dir DIR --hosts 8 --store-size 2G --set host.cache_size=64M --set target.cache_size=256M
fencevol-bench run fleet --dir DIR --disks 300 --working-set 768M --rate 1000000 --threads 4 --max-queued 2000
```
