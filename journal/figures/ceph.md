# The comparison with Ceph RBD

Figures up to commit b27939a7. [Performance](../../docs/reference/performance.md) has the current ones.

```
make build
bench/compare_ceph.py /var/tmp/comparison --duration 3
```

The command installs Debian's Ceph packages, starts both systems on one machine and one disk, and runs
each workload on them alternately, three times. It needs 64 GiB of disk space and of memory. The
default duration is 15 s.

## Results

The machine is that of [performance](main-job.md#method); a synced 4 KiB write took 0.151 ms. Each
run has 2 s of warm-up and only 3 s of measurement, so neither system is in a long-term steady state.
The figures are from commit `926943f`. Ratios compare medians. No run had a wrong answer.

| Workload | fencevol, three runs | Ceph 16.2.15, three runs | Ratio | Target |
|---|---|---|---|---|
| One saved write, median in ms | 0.569, 0.438, 0.565 | 2.83, 2.62, 2.70 | 4.8 | 6 and 0.45 ms: missed |
| 64 disks, 50% writes, a flush per 4, ops/s | 281,000, 72,800, 114,000 | 27,600, 21,300, 22,100 | 5.2 | 10: missed |
| The same with a host cache of 4 MiB | 184,000, 120,000, 237,000 | | 8.3 | |
| 64 disks, every write flushed | 166,000, 181,000, 155,000 | 19,600, 19,600, 19,000 | 8.5 | 7: met |
| 64 hosts save writes to 16 blocks | 29,800, 32,100, 31,800 | 3,630, 3,220, 2,960 | 9.9 | 20: missed |
| The same clients on one host | 32,100, 32,700, 30,900 | | 10.0 | 64 hosts reach 0.99 of this (0.8: met) |
| 90% reads | 1,166,000, 1,248,000, 1,311,000 | 26,000, 40,600, 42,800 | 30.7 | 1,000,000: met |
| The same with a host cache of 4 MiB | 214,000, 300,000, 272,000 | | 6.7 | |

The two workloads that write most exceed what [the disk sustains](main-job.md#the-disk), so their
ratios presumably depend on which one meets its throttling. The
[journal](../roofline.md#flushed-writes-beside-ceph) has a comparison in which they were 10.1 and 2.6.

**The 30.7 for reads comes from the host cache**, which holds each host's whole disk; Ceph runs
without a client cache. With 4 MiB, 3% of a disk, the ratio is 6.7. Those rows run last, after a
restart, and do not alternate with Ceph. Both systems' servers cache data.

Ceph's result for 50% writes is below the 37,000 ops/s that fio reaches on the same configuration in
15 s runs. Against that figure the ratio is 3.1.

## Method

| | fencevol | Ceph |
|---|---|---|
| Generator | `fencevol-bench`, over NBD | The same code with a librbd back end, no extra hop; one RADOS client for each disk |
| Servers | 2 targets with 16 GiB each; 64 hosts with 256 MiB of cache | 8 BlueStore OSDs on 31 GiB of prewritten files, 32 GiB of memory target, 128 placement groups (`bench/ceph-cluster`) |
| Copies and syncs | 2, durable at the flush | 2, durable at every write |
| Encryption and authentication | TLS | none |
| Other | defaults | No debug logs, scrubbing, exclusive lock or object map |

The [workloads](../../docs/reference/benchmarks.md) use prefilled disks of 128 MiB, and every read is verified. Ceph gets
the same flushes, which in librbd wait for the writes in flight. Both clusters stay up throughout, so
the background work of one can overlap a run of the other.
