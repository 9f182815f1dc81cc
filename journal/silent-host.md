# What waits for a silent host

## Problem

`host-stopped` at 150,000 ops/s and half size once stalled unrelated I/O for 1.45 s. The goal is 50 ms,
and the fence came after 1.52 s, so it looked like a wait for the stopped host. Only the two figures
of that run were kept.

All runs below had their stores on tmpfs, on a machine with a load average of 20 to 100.

## The 1.45 s

On a quiet machine it recurred at 50,000 and at 150,000 ops/s, with under 20 ms of stall before the fault.
It belonged to whichever scenario ran second on a cluster. `fencevol locks` then showed first writes and
refills waiting for shared locks of the stopped host, on maps and reservations all over the volume. The
first scenario had ended with `fencevol check`, which ran on that host and left it every lock that it
had read under. A scan now releases the locks that it takes. The table below had listed this wait, and
dismissed it as needing one of the host's locks.

The earlier guess, an overload, was wrong. Its evidence was:

- A repetition with the same settings had stalls of 1.05 s in its baseline and of up to 1.6 s while the
  journal was filled, before any fault. In the 2 s around the stop and the fence, the saved writes'
  p99 was the lowest of the run until then. The store was about 80% full, and compaction wrote half as
  much as the log.
- The original run came directly after `host-killed`, on a disk that throttles. `fleet` at that rate
  and size ends in overload on it without a fault.

`baseline_stall_ms` did not cover the filling of the journal, which took 19 s against the baseline's
5 s. It now does. A later repetition at 100,000 ops/s and a load average of 60 reported 3.9 s before the
fault and 0.65 s after it. No run here was quiet enough to judge the goal at full load.

| Wrong guess | Evidence |
|---|---|
| A recall of credit waits for the stopped host | The repetition had no recall. Nothing waits for the answer to one (`SpaceCredit.CreditOfAPausedHostDelaysNoWriteBeforeTheLastExtent`). |
| A full socket to it blocks the primary | A send only queues. |
| A disk had migrated away from it, and needed its locks | The generator migrates no disk from or to that host. |
| A refill of extents waits for its bitmap | True, and fixed below, but not this stall. At a steady rate the two batches last 1 to 2 s. Six runs of the old version, with 8 hosts that shared their groups in pairs, had unrelated stalls of 14 to 32 ms, and six of the new one 20 to 42 ms. |

## Every wait that reading found

Each of the first seven stalls until the fence without its fix, and under 50 ms with it, in simulated
time (`tests/unit/disk/silent_host_test.cpp`).

| Request | What the silent host had | Change |
|---|---|---|
| A first write, once both batches are used up | The bitmap of the writer's group. Hosts share groups on a small volume, and a host that allocates much moves into its neighbour's | Further searches start in other groups after 10, 20 and 30 ms |
| The same | The locks of extents that it had trimmed, which the refill must zero | Released with the free |
| The same | The locks of reservations that it had returned | The same |
| A first write in an idle pool | The bitmap, for which the shrinking of both batches waited | One batch shrinks at a time, as the comment had claimed |
| A trim, and behind it the requests to the same map block | The bitmap of the extent's group. For a migrated disk that is the previous host's group | A bitmap's lock is released after 20 ms without use |
| A first write, a trim or an open | The disk's map and header, after it had answered `disk info` | Released after the read |
| A first write of a host that was fenced earlier | That host's batches, which it had returned | Released after the return |
| A trim | A bitmap that it used in its last 40 ms, or a full one that it has read | None |
| A first write on a volume with no other free group | The same | None |
| Any request | A lock on the disk's own blocks or map, left from before a migration | None: it needs one of the host's locks |
| A direct operation | 1,023 others of the same host and shard that wait for its locks, and so all slots | None |
| A cached write | Dirty budget that other waiting writes have reserved | None: the NBD server admits about 32 MiB, a quarter of the limit with a cache of 256 MiB |
| A write of new blocks to a full store | Credit | None: it may stand for dirty data, so the write fails |
| Any grant after a failover | Its reclaim | None: I10 requires it |

Options for the bitmap, of which the first two were not built:

| Option | Judgement |
|---|---|
| Give up the wait after a timeout, and try another group | Never completes if every lock is slower than the timeout. |
| A trim obtains its bitmaps before it pins the map | It either holds them during a commit or fetches them twice, and the trim itself still waits. |
| Further searches race with the first (chosen) | Cannot be slower than the first alone. Does nothing for a trim. |
| Release when idle (chosen) | Costs a slow writer one lock request, one read and one write in place for each refill, in the background. Leaves a window of 40 ms, which the race covers for first writes. |

The cost, by `fencevol-bench metadata` with 64 hosts and 1 TiB, in alternating runs. The new version
also had other changes.

| Thousands of operations per second | Before | After |
|---|---|---|
| Empty volume, load average 70: first writes | 8.6, 6.7, 7.2 | 5.8, 6.1, 7.8 |
| Discards | 6.4, 6.6, 8.1 | 6.4, 8.2, 7.9 |
| 95% full, load average 20: first writes | 12.4, 13.0, 13.2 | 16.6, 15.4, 9.8 |
| Discards | 11.5, 13.5, 10.8 | 13.7, 15.0, 11.5 |
| Deletion of a filler disk, median in s | 1.29, 1.48, 1.18 | 1.77, 1.55, 2.00 |

Only the deletion differs by more than the spread. It is about a third slower, presumably because it
now sends a release for each extent.

## `ENOSPC` in `host-paused` and `primary-ahead`

Both failures at half size were correct. A store of 8 GiB has a capacity of 6,912 MiB, of which 512
are the metadata's.

| Scenario | Data, in MiB | Of 6,400 |
|---|---|---|
| `host-paused` | 4,096 of working set, 2,048 dirty, and 3.9 of first writes per second | Full after 66 s of load. A repetition failed after about 75 s, with 5,154 MiB live, about 115 of them metadata, and 1,328 MiB dirty on the host |
| `primary-ahead` | 4,096 of working set and 3,456 of backlog | Never fits |

No credit was stranded: the host began to write through with about 800 MiB left, which is the 2 MiB
that 64 hosts hold on each of 6 shards, and that space was then recalled and used.

Counting it showed a case in which `ENOSPC` was wrong. A dirty overwrite holds credit although it will
take no space, and a recall left it alone until `host.dirty_timeout`. Writes of new blocks could thus
be refused with as much room as the hosts had dirty. In `SpaceCredit.DirtyOverwritesDoNotMakeAWriteFail`
the store refused at 4,096 of 4,914 blocks, and now fills to the last request. A recall makes the dirty
blocks due. If no commit completes within the 300 ms after which writers are refused, the refusal can
still be early.

The paused-host test first required 50 ms of every write that fits, and passed by the phase of the
shards' ticks. The last free blocks wait for other shards to lower their quotas: 80 to 96 ms in 5 of 7
phases with the pause, and in 2 of 7 without.

## With stores of 16 GiB, at 100,000 ops/s

| Scenario | Load average at its start and end | Outcome |
|---|---|---|
| `host-paused` | 40, 53 | Passed |
| `backup-behind` | 117, 101 | Passed; the longest stall was at least 22 s, during the resync |
| `primary-ahead`, twice | 50, 74; 8, 43 | Both failed by the stall timeout of 60 s, with no wrong answer and no `ENOSPC` |
| `primary-ahead` with `--working-set 4G` | 62, 79 | Passed, but overloaded until the resync ended: the generator's backlog reached 77 s |

The two failures were overloads. The backlog leaves the store 87% full, and after the failover it
completed 74,000 to 91,000 ops/s. The log of the second run waited for compaction about 100 times a
second. The scenario's `host.writeback_window` of 108 MiB lets the excess queue in the connections, so
flushes took up to 10 and 21 s, and a first write or a migration needs several round trips in sequence.
That is inferred from the latencies; the request that timed out was not traced.

As a control, `primary-ahead` ran at 150,000 ops/s with stores of 24 GiB on tmpfs, on an idle machine. It
passed with 1.38 GB unreceived. The resync overloaded it, with stalls of up to 10.6 s, and the backlog
cleared within 3 s of its end. A target reached 11.5 GiB with a cache of 2 GiB, presumably because the
scenario's windows are 108 times the default.

## A killed monitor

At 150,000 ops/s the longest stall after the leader's death was 87 ms, and the scenario reported none
for the time before. It now does. No request passes through a monitor, and in simulated time a saved
write takes under 20 ms throughout the loss of each (`Outage.LossOfAnyOneMonitorPausesNoRequest`), so
the 87 ms are probably the load's own tail. The one repetition was overloaded and decides nothing:
2.7 s before the fault, and 3.4 s after it.
