# Polling before sleeping

## Problem

A cached read took 0.2 ms on an idle virtual machine, and a round trip over a socket took 0.02 to
0.03 ms on a busy one. The difference is the wake-up of a halted virtual processor. A saved write has
eight wake-ups besides those of the disk, three of them on the targets.

## Change

A loop polls its ring, yielding the processor each time, if 24 of its last 32 waits ended within
`poll_time`. An idle loop therefore never polls.

One client saving 4 KiB writes, 64 hosts attached, 2 s for each row:

| Host / target `poll_time` | p50 | p99 | Cores: hosts, targets |
|---|---|---|---|
| 0 / 0 | 0.639 ms | 1.15 ms | 0.46, 0.55 |
| **0 / 500 us** | 0.426 ms | 0.83 ms | 0.54, 1.96 |
| 100 / 500 us | 0.623 ms | 2.00 ms | 0.59, 1.89 |
| 500 / 500 us | 0.457 ms | 1.34 ms | 1.28, 1.99 |
| 500 / 500 us, replication sent before the local write is submitted | 0.420 ms | 0.82 ms | 1.21, 2.06 |

The machine's processors waited for their hypervisor for 8 to 12% of their time in these runs, so
only the first difference is beyond the noise. In the fleet at 75,000 ops/s, polling on the hosts
lowered the median from 1.42 ms (no polling at all) to 1.21 ms and raised their processor time from
4.5 to 10.1 cores. It is on for targets, which are dedicated machines, and off for hosts.

## What gained nothing

| Attempt | Result |
|---|---|
| mimalloc | Hosts used 7.1 and 7.3 cores at 100,000 ops/s, against 6.6 and 7.3. |
| Huge pages for the C library's heap | 6.9 and 6.6 cores in the same runs. |
| Lock records from a pool of huge pages, to shorten the reclaim | 101 to 305 ms for 467,000 records, against 115 to 133 ms. More than half is the first touch of the memory, which the hypervisor serves in small pages either way. Smaller records, or memory that is touched ahead, are untried. |

A host spends about 50 us on an operation, and no function has more than 7% of it. Each wake-up
handles one request with cold processor caches, because a host gets only 2,300 requests per second.
