# K59: A stopped or very slow target is never excluded

Found by the testers of an earlier release, all models. It has four parts.

| Part | Cause | State |
|---|---|---|
| A stopped target is not excluded while its peer pauses for 0.4 s in each second | Each pause restarted the timeout | Fixed: `PeerTimeouts` subtracts the pauses instead, and waits half a timeout after one for queued input |
| A very slow target stalls everybody, and nothing names it | It makes progress, so no timeout applies | Fixed for a disk: the targets compare the durations of their log writes (`disk_speed.h`). A slow link, or a disk below the threshold, is only named, once a commit takes three times `target_timeout` |
| A disk's reads alone are slow, and every uncached read of its shards waits | Only writes were measured | Fixed: a second tracker samples the reads, and the primary hands its shard over. It stays in sync, because a queue of reads looks the same |
| Large packets do not reach a target from the hosts | Each reconnect succeeds with small packets, and only the hosts that write to a shard notice | Fixed: a host whose sessions fall silent sends a large ping, and if that is lost, so do all hosts. The rule for a primary that most hosts cannot reach then applies |

The time until a commit cannot tell a slow disk from a backlog, which must exclude nobody (the `Overload` tests). The duration of one write can: it has no queue in it, and both targets
write the same records. A slow joiner is kept out for as long as it is slow, so it does not flap. A slow link between the targets is the fault of neither.

**Attempt for a slow link.** A primary requested the exclusion of a peer whose acknowledgements had each taken a quarter of `target_timeout`, for 20 times `target_timeout`. With a delay of
200 ms in each direction, both targets did so after 16 s. Each became the only copy of a data shard, and neither was in sync again 44 s later. Letting only one side exclude would avoid
that split, but still gives up the second copy of a pair in which nothing is broken. It was not kept. A disk just below the threshold has no fix: every threshold has such a disk.

**Cost.** A disk that works, but slowly, no longer holds a second copy of new writes; `min_copies = 2` keeps it. Both protocols change. As after any failover for
unreachability, the shards return after 5 to 60 s, so a lasting fault of the path stalls them again each time. While a target's reads count as slow, it
reads one block at each tick to notice their recovery, and the other target serves all shards. A clean stop of that one is then a failover.

**Tests.** `SlowPeer.*`, `SlowReads.*` and `SlowDisk*` in `replication_test`, and `tests/faults/test_large_packets.py`.
