# The single-writer policy

## Problem

A VM that is started twice corrupts its file system, yet a live migration needs the disk open on two
hosts. So an open cannot be the event that excludes the other client; the first write has to be. From
the completion of that write, no write of the earlier client may be applied, none that it completed
may be lost, and the write path must not slow down.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| An exclusive advisory lock for the writer | Advisory locks are never called back, and they end with the epoch, so a clean restart would forget the order of the clients. |
| Each write pins the header shared; a takeover pins it exclusively | The cache coherence would do all the work. But a write to a hole would then wait for journal space while it holds a pin, against the lock order (I11), and every open would stall the writers. |
| The targets check a writer number in each request | A write completes in the host's cache, before any target sees it. |
| Commit the writer in the header, then probe the hosts that have the disk open | Probes already survive failovers, and already end in fencing if a host is silent. A write tests one flag. |

## Details that mattered

- **Order by open, not by first write.** Otherwise a paused duplicate that was started first could
  take the disk back. The open number is in the client registry, so it outlives a clean restart.
- **Two numbers in the header.** Clients of one host do not supersede each other, so the header keeps
  the newest writer and the newest one on another host, as the open history does.
- **The old host flushes before it answers.** Its client can no longer flush, so a crash of that host
  would otherwise lose completed writes after the new client had started to rely on them.
- **A write that waits for its own takeover is not a running request.** Two superseded clients that
  both wait for probes would otherwise each keep their host from answering the other's probe.
- **A probe kind of its own.** With the probe of an open, each open of a disk that n hosts share
  would cause n reads of the header.
- **Only writers become stale at the takeover.** A backup that reads on another host continues.

## Measured

On the shared 32-core machine at a load average above 40, alternately, with fio (4 KiB random writes
to the cache, queue depth 32, 1 s each) and nine new clients on alternating hosts:

| Policy | Writes per second | First write, median (range) |
|---|---|---|
| shared | 67.8k, 70.1k, 68.4k | 0.7 ms (0.1 to 4.1) |
| single-writer | 65.6k, 65.6k, 72.4k | 5.0 ms (0.7 to 8.9) |

The difference in the rate is within the noise of that machine. 1,500 simulator seeds ran 17,485
takeovers, of which 2,488 waited for running requests; none failed a checker.
