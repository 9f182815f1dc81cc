# Stalls at the failure of a target

## Problem

At 100,000 ops/s with 1.9 million lock records, a killed target stalled I/O for 0.73 to 0.93 s (goal
0.5), a silent one for 1.4 to 1.9 s (goal 1.2) and once for 17 s, and a drain for over 100 ms. The
saved-write p99 during a resync was 21 ms (goal 5). The reclaim was the suspect, but no stall had been
divided into steps. A scenario now reports the time of each step's event.

## Method

`fencevol-bench scenario NAME --rate 100000`, 64 hosts, stores on tmpfs unless stated. Other work kept
the 32 cores at a load average of 30 to 120. That hid everything (p99 of 200 ms without a fault) until
the cluster ran under `chrt -r 1`: with scheduler autogroups, `nice` ranks tasks only within a session.
Memory bandwidth and the hypervisor remain shared, so single runs differ by a factor of two.

## A killed target

Times are in ms, and each line is one run. Each change affects one step, which shows its own gain.

| Version | Kill to `failover` | To `serving` | To `reclaimed` | Longest stall |
|---|---|---|---|---|
| Before (`472a623`) | 308 | 13 | no such event | 879 |
| + locks by region | 342; 211 | 13; 7 | 126; 80 | 596; not recorded |
| + standby streams, huge pages for the heap | 114; 125 | 7; 10 | 29; 42 | 182; 210 |

| Other stalls | Before | After |
|---|---|---|
| Silent target: `failover`; longest stall | 685; 4,666, but 2,506 before the fault | 700; 893 |
| Drain, 1.86 million locks | 899 | 36 |
| Hand-over, `serving` to `reclaimed` | 47 to 73 with locks by region | 7 to 20 |

**Locks by region.** A record cost the new primary a 104-byte allocation and a hash insertion, about
120 ms for each shard. A host allocates adjacent extents and nearly always holds whole ones, so the table
and the reclaim now hold two bitmaps for each host and 64 extents. Lazy indexing, a table prepared
before a hand-over and wider grants were not built: each changes what I10 has to prove, and the
bitmaps left them nothing to gain.

**Standby streams.** I expected the reclaim to vanish, and it still took 48 ms or more, even for the
metadata shard. An idle cluster took 39 ms. That was 64 TLS handshakes of 0.6 ms on one thread, and
hosts that had arrived before the listener and backed off. It would have been 160 ms with 256 hosts.

**Huge pages.** The largest step was the one that I took for free: the peer saw the reset only 200 to
320 ms after SIGKILL. The kernel frees a process's memory before it closes its sockets. A test program
with 2 GiB took 409 ms with small pages and 13 ms with huge ones, and a target had 1.5 GiB of small
pages, mostly heap left from a backlog. `glibc.malloc.hugetlb=1` alone gave a thread's arena no huge
page; it also needs a `top_pad` of a whole arena. A second process that shares the address space
would make the delay independent of its size, but needs a raw `clone()` and shows up as a second node.

## Resync

| Copy window under load | Saved write p50 | p99 | p99 with one target, before | Copied / changed |
|---|---|---|---|---|
| 512 KiB | 2.3, 2.3, 1.9 | 35, 21, 23 | 8.6, 8.5, 6.1 | 1.21, 1.13, 1.14 |
| 64 KiB | 0.9, 1.3, 1.6 | 4.8, 12, 38 | 3.7, 4.9, 22 | 1.18, 1.27, 1.31 |

These are alternating runs with a working set of 3 GiB, so without compaction. The median improves in
every run. The p99 follows the machine's noise, and its gain is not established. With 8 GiB the p99 was
11.5 and 14.7 ms against 48.5. There the slow requests come in bursts of 130 ms every 0.68 s, which
also occur without a resync. That is the rate of the store's compaction passes.

The first version used the small window after any write in the last 10 ms, which would have slowed the
full copy of a large, nearly idle store eightfold.

Reading the code showed two ways in which an overload could keep a resync from ending:

- The copy advanced by one window for each round trip, and a round trip includes up to 64 MiB of
  forwarded data. It is now entitled to half of the bytes that the shard commits.
- A joiner that stalled for `target_timeout` behind a full backlog was disconnected, and the copy began
  again from its base. The cursor is now rewound within the session. The simulator's stores are too
  small to reach that; with the backlog limit lowered to 16 KiB, 1,200 seeds passed with 103 stalls.

The first rewind had a bug that those seeds, the tests and the model all missed, and that a second
reading found. A copy to an empty joiner sends no discards. After a rewind that is wrong, because the
joiner has some blocks of extents that the cursor had not finished, so a discarded block survived. The
model had no empty joiner; it now has one, and the variant `REWIND_SKIPS_DISCARDS`.

## The stall timeouts of S4a and S4b

Both pass at 100,000 ops/s on tmpfs, where S4a saves its backlog in 12.5 s. S4b on the shared, busy
disk failed again, and two samples of the statistics show why:

| Measure, during the resync | Value |
|---|---|
| Disk, fully busy | 640 MB/s of reads and writes |
| Committed; offered | 88 MB/s; 286 MB/s |
| Compaction writes of both targets; resync | 190 MB/s; 105 MB/s |
| Uncommitted on the primary; largest host | 95 MiB; 245 MiB resident |
| Fences, restarted resyncs | none |

It is an overload and no livelock. The disks of a host flush in turn, so each of the 2,400 gets 9 blocks
per second. A busy disk has 128 flushes of 5 blocks in flight, and the last of them waits 71 s, beyond
the generator's timeout of 60 s. Serving the oldest flush first would delay that timeout, but would let
one disk's backlog delay all others.

## The stall of 17 s

The logs of that run are lost, so this is an inference. It was most probably the same overload.

- 45% of the saved writes waited. A late failover delays all of them, since every shard is on both
  targets. The busy disks and the shared disk make 43%, and they are the ones that queue under overload.
- The stall is taken at the end of the phase `fault`, about 17 s after the load starts. Under overload
  the longest stall grows by a second each second, so the run may have been overloaded from its start.
- The old version on the busy disk showed that growth up to 24 s, with a failover after 701 ms.
- No timer fits. `idle_fence_timeout` would have failed the run's check for fences. A host reconnects
  within 50 ms, or after 1 s or 4 s of silence, so it never waits for TCP's backoff. The 16 s between
  fail-backs and the backoff of a resync pause no I/O.
- In the simulator, 376 seeds of random clients with a paused or powerless target had a longest stall
  of 781 ms. `FailoverStall` keeps eight of them. A prefill of 256 hosts stalled single requests for
  16.7 s with no fault at all.

Scenarios now report `baseline_stall_ms`, so a run that was overloaded before its fault says so.

## A killed host

The longest unrelated stall was 118 ms, 2.6 s after the fence, and 77 ms before the fault. In the 100 ms
around the fence, with the replay of 10,428 transactions, it was 20 ms. Nothing was changed.

## With sliced compaction and six data shards

One run each at `e6a7f1e`: a killed target stalls I/O for 200 ms, and a killed host unrelated I/O for
23 ms. The resync's p99 is 9.0 ms, against 1.8 before the fault and 11.8 with one target, so it still
misses its goal, and the noise still hides by how much.

## A process that holds the memory

At full load, 52 to 74 ms of a killed target's stall of 120 to 145 ms still passed before the failover. A target of 2.4 GiB, all in huge pages, closed its first socket 41 ms after SIGKILL,
and `perf` put 37 ms of that into `exit_mmap`. The index grows with the store, so a large target would take several times as long.

| Option | Verdict |
|---|---|
| A thread with its own file table and a liveness socket | Not built. Any thread can be the last user of the memory, and the listener would still accept |
| A supervisor that shuts the sockets down when a robust futex is released | Not built. It needs every socket |
| A child that shares the address space and holds no file | Chosen, although it was rejected above. It is one `clone()`, and the child only reads a pipe |

The child is the last user of the memory, so the target's exit closes the sockets at once. `ps` shows it as `memory-holder`, with the target's command line and resident size.
A SIGKILL to the whole group ends both, and then has the old delay.

I landed it without measuring the socket's close again, and at full load it gained nothing: the failover came after 54, 67 and 58 ms. The mapping of each io_uring keeps its pending
requests, and those keep their sockets. The child now unmaps the rings first. A target of 1.3 GiB on four busy cores then closed its first socket after 8 ms instead of 26, in one run each.

At full load the failover still came after 71, 82 and 61 ms, and the stall was 107, 129 and 89 ms. So the gain at that size is not established, and those 60 ms have another cause too.
The cancellation of the requests of about 500 connections, and the monitors' several views in a row, were not timed.
