# Backing off reconnects

A host retried a lost primary every 50 ms, reopened each standby connection every 200 ms, and abandoned a
handshake after 1 s. With 512 hosts on five cores, a failover did not end. Seven components also had their own
code for doubling a delay.

They now share `base/backoff.h`. Delays are random where several nodes compete: sessions, standby connections,
elections, the reclaiming of extents and the creation of disks. Fail-back, resyncs, the evacuation of a segment and the
return of shards to a target have one actor each, and keep exact delays.

| A host's | Before | Now |
|---|---|---|
| Delay before a reconnect | 2 to 50 ms | Random, 2 ms to `target_timeout` / 4 |
| Handshake timeout | 1 s | 1 to 8 s |
| Delay before another standby connection | 200 ms | Random, up to 3.2 s |
| Delay before another spare stream to a peer that answers slowly | 4 heartbeat intervals | 4 to 32 |

A longer limit for reconnects would make hosts report a working primary as unreachable.

## Measurements

`bench/measure_failover.py` (now `bench/machines/measure_scale.py`), with 256 hosts and all other nodes on four cores of a machine with a load average near 70.
The stores were in memory, and all timeouts were four times the defaults. The table has the seconds until the last
host had saved a write, for three failovers in each run. The versions ran alternately.

| Run | Before | After |
|---|---|---|
| 1 | 1.15, 0.74, 0.86 | 0.98, 0.80, 0.88 |
| 2 | 2.91, 0.54, 0.80 | 0.90, 0.62, 0.95 |
| 3 | 1.03, 1.37, 1.91 | 1.26, 0.46, 0.68 |

The median went from 1.03 to 0.88 s, and the worst from 2.91 to 1.26 s. That shows that a failover is no slower; with
this noise it does not prove a gain.

We expected the backoff to make 448 hosts work on those four cores. It did not: in two runs, of 240 and 130 s,
no failover was measured. In the first the monitors lost their quorum repeatedly, and in the second all four cores were saturated.
Reconnects to the monitors have no backoff beyond `heartbeat_interval`, because a delay there costs the lease. They are the
next suspect. Before the change, 256 hosts with the default timeouts did not reach their first failover in 200 s either.
