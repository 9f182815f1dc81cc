# Hot blocks, metadata and application locks

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

The machine and settings are those of [performance](main-job.md#method). Runs last 1 to 5 s, and
repeated runs differ by up to 15%. The figures are from commit `2c2250e` or earlier. The sections on a killed host, first writes and metadata are single
runs with `data_shard_count = 4`.

## Hot blocks

```
bench/hot_blocks_matrix.py /var/tmp/hot-blocks --remedies direct
```

The script runs 64 clients of one disk, spread over the hosts.

| Pattern | Each client |
|---|---|
| `saved-16`, `saved-1` | Writes 4 KiB to one of 16 blocks, or to one block, and flushes. |
| `unflushed-16`, `unflushed-1` | The same without flushes, at depth 8. |
| `...-per-host` | The same with one client on each host, not 64 in all. |
| `reads-16`, `reads-1` | As `saved`, with 95% reads. |
| `sectors` | Saves writes to its own sector of one block (8 clients). |
| `blocks` | Saves writes to its own block of one extent. |
| `moving` | As `saved-16`; the blocks change every 250 ms. |
| `quiet` | As `unflushed-16`; all clients but one stop after 100 ms. |

| Pattern | Hosts | ops/s, two runs | p99 in ms | Slowest host / mean |
|---|---|---|---|---|
| `saved-16` | 1 | 34,300, 30,300 | 2.6, 3.1 | |
| | 2 | 59,100, 54,000 | 1.6, 1.8 | 0.96, 0.98 |
| | 64 | 33,900, 32,300 | 2.7, 2.9 | 0.99 |
| `unflushed-16` | 1 | 477,000, 417,000 | 1.7, 2.1 | |
| | 2 | 292,000, 285,000 | 2.7, 2.9 | 0.99 |
| | 64 | 147,000, 155,000 | 4.9, 4.7 | 0.99 |

In the steady state there are no callbacks.
[The journal](../hot-blocks.md) has the other patterns and remedies.

| Target | Measured | |
|---|---|---|
| `saved-16` on 64 hosts: 0.8 of one host | 1.0 | met |
| The same: 20 times the 3,000/s of Ceph RBD | 11 times | missed |
| `unflushed-16` on 64 hosts: 0.5 of one host | 0.34 | missed |
| The rate never falls from 2 to 64 hosts | It falls by 41% (saved) and 48% (unflushed) with 64 clients in all. With one client on each host it rises (busy machine). | missed with 64 clients |
| No host below half of the mean; p99 of 5 ms; callbacks tend to zero | see above | met |

Two limits explain the misses:

- A direct write is answered at its commit, flushed or not. For 60,000/s, each of 64 clients must
  write and flush in 1.07 ms. That takes 1.1 to 1.2 ms on 2 hosts, where messages cost little.
- One thread of the primary serves an extent. Each further host adds a connection, and so a receive,
  a send and a wake-up for each commit.

### A host killed in a storm

```
fencevol-bench scenario storm-host-killed --dir /var/tmp/storm
```

The killed host holds no lock on the blocks, so nobody waits for its fencing. The longest operation
of the other 63 hosts took 10 ms in one run, against a target of 50 ms.

### Shared traffic beside private disks

```
fencevol-bench run fleet --dir DIR --rate 60000 --disks 600 --working-set 256M --disk-prefix a
fencevol-bench run fleet --dir DIR --rate 60000 --disks 600 --working-set 256M --disk-prefix b \
    --shared-fraction 0
```

| p99 of private disks in ms, three alternating runs | 3% shared traffic | None |
|---|---|---|
| read | 0.71, 0.51, 0.46 | 0.50, 0.49, 0.45 |
| write | 0.76, 0.54, 0.51 | 0.52, 0.54, 0.47 |
| saved write | 3.4, 2.9, 2.3 | 2.3, 2.4, 2.1 |

The target is at most 20% more. Comparing medians, reads and writes meet it, and saved writes miss it
with 26%. The three pairs of saved writes differ by 47%, 19% and 11%.

## First writes

| Median | First write | Other write | Ratio (target 1.2) |
|---|---|---|---|
| Write, in the fleet above | 0.212 ms | 0.191 ms | 1.11 |
| Write and flush, one client | 0.64 ms | 0.50 ms | 1.28 |
| Write and flush, 64 hosts | 2.65 ms | 2.11 ms | 1.26 |

The flush of a first write also commits a journal block on the metadata shard, in parallel with the
data. The one disk serves those syncs in turn.

## The volume's metadata

```
fencevol cluster up --dir DIR --hosts 64 --size 1T --store-size 2G --set host.cache_size=256M
fencevol-bench metadata --dir DIR [--fill 0.95]
```

[benchmarks.md](../rules/generator.md#metadata-contention) defines the operations. Each cell is ops/s, p99 in
ms and callbacks per operation. The empty volume was measured with `host.max_hold_time=1ms`.

| Operation | Empty | 95% full |
|---|---|---|
| `overwrite` | 29,200 / 4.2 / 0 | 28,400 / 3.3 / 0 |
| `first_write` | 21,400 / 6.2 / 0.06 | 15,100 / 14 / 1.35 |
| `discard` | 7,800 / 11 / 0.97 | 8,900 / 15 / 0.66 |
| `create` | 2,060 / 49 / 1.8 | 2,090 / 39 / 1.8 |
| `delete` | 1,940 / 48 / 2.0 | 2,170 / 39 / 2.0 |
| `life_cycle` | 500 / 169 / 11 | 490 / 219 / 19 |

A discard is two commits in sequence, and a third if another host holds the bitmap block. On this
1 TiB volume two hosts share each allocation group; on 8 TiB, discards cause no callback. On the
full volume the longest first write took 221 ms.

## Measurements

`build/bin/fencevol-application-bench DISK SECONDS SOCKET...` runs one client with one request in
flight on each socket, and checks the results.

The table gives one run of 2 s on a local cluster of 64 hosts, on the machine of
[performance](main-job.md#method).

| Operation | Hosts | Per second | p50 | p99 |
|---|---|---|---|---|
| Bit set or clear, one block | 1 | 2,500 | 0.37 ms | 0.74 ms |
| | 64 | 41,000 | 1.5 ms | 2.5 ms |
| Lock and unlock, one range per host | 1 | 2,900 | 0.32 ms | 0.72 ms |
| | 64 | 33,000 | 1.9 ms | 2.8 ms |
| Lock and unlock, one range for all | 64 | 5,500 | 11 ms | 21 ms |
| Lock, read, write and unlock, one range for all | 1 | 760 | 1.3 ms | 2.2 ms |
| | 64 | 1,030 | 60 ms | 83 ms |
