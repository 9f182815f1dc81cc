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
- **Two numbers in the header.** At first, clients of one host did not supersede each other, so the
  header kept the newest writer and the newest one on another host. The last section changes that.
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

## Outdated reads

A VM that was started twice lost fsynced files under the policy above ([guests.md](guests.md)): the
second guest scanned the ext4 journal while the first one still wrote, and then replayed what it had
seen. The writes never overlapped; the reads did. If everything that the newer client has read is still
current when the older one stops, the history equals a crash followed by a start, which a journaling
file system survives. So the takeover has to validate the reads, as an optimistic transaction does.

### What a migration's destination reads

Traced in QEMU 7.2 with `-trace nbd_send_request`, as offset+length:

| Format | At its start, while the source writes | When the migration ends |
|---|---|---|
| raw | 0+512, twice if the format is probed | nothing |
| qcow2 | header 0+112, L1 table, refcount table, two extensions, one L2 table, the guest's first sector | header, L1 table, refcount table, extensions |
| luks | header 0+592, a key slot of 256,000 bytes, the guest's first sector | nothing |

The guess that a destination rereads whatever it has read was wrong for all three. "The latest read of
a block counts" would therefore refuse a qcow2 migration after any change of the first L2 table, and it
is also unsafe, because a guest may still use its first read.

The host sees the same requests from a client that discards a read and from one that relies on it. Any
rule must thus either refuse some migrations or ignore some reads. We ignore only the two that the trace
shows to be QEMU's own: the first sector before any other read, and everything before a short read of a
qcow2 header. What remains is a refused `luks` migration if the guest rewrites its first sector.

### Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Take over at the open or the first read | Stops a migration's source, and a VM whose disk a backup reads |
| Make both clients stale on a conflict | Simple, but a mistaken start would end a healthy VM |
| Detect the overwrite by the callback of the reader's lock | Locks are also released for space, direct reads take none, and a clean restart drops them all |
| A checksum of every read | Unbounded in memory and in the time of the first write: a guest may read for hours first |
| Refuse after any foreign write since the first read | Constant size, but refuses every `luks` migration, and every client that has read anything beside a busy writer |
| Checksums of the first 16 reads, then a read barrier | Exact for what hypervisors read at their start, and of constant size. Beyond it, conservative only while two guests really run |

The barrier is a commit in the header that revokes every permission to write, and a probe that waits
for the writes that are running. A writer's next write renews its permission through the header, as its
first one did, so the header shows whether anybody wrote after the barrier. That survives a crash of
the writer's host. A write still tests one flag, and now also counts itself.

### Details that mattered

- **Validate twice.** The check before the takeover spares the running VM. Only the check after the
  older writer has drained is conclusive. The barrier is also tested in the takeover's own transaction,
  so both clients become stale only if the race hits one of the first 16 reads.
- **Not CRC32C.** ext4's superblock ends in its own CRC32C, and such a block has a constant CRC32C.
- **A read that overlaps the takeover is repeated.** It is in no set yet, and may hold an old value.
- **The set is in the client registry,** so that it outlives a clean restart. A slot grew from 56 to
  456 bytes, and the registry from 0.9 to 7.5 MB.
- **No shortcut when the header names this host as the writer.** A host can crash between its commit
  and its probe, and the older writer then still runs.
- **A wrong refusal, found by the simulator.** A client that reconnected while its first write was
  running got a copy of its reads from before that write, and conflicted with itself. A client without
  a connection now loses its reads.
- **A wrong checker.** It also flagged clients that had written before the policy was set. Their reads
  are not tracked: they have already shared the disk.

### Evidence

| Check | Result |
|---|---|
| The guest tests, with the tracking of reads disabled | The direct mount lost file 276 of 285 fsynced files, and the guest with old metadata could mount |
| The same tests with it, and migrations with raw, qcow2 and luks | Passed |
| Without the probe's wait for running writes | `ReadBarrierCoversRunningWrites` failed |
| Without the comparison of checksums | The simulator's third seed failed; this is kept as a mutation |
| 3,000 simulator seeds | 30,206 takeovers, 12,573 refusals and 8,630 barriers; no failure |

The cost of the write counter was not measured.

## Clients of one host

The first version let two processes of one host both write, and left that case to "the hypervisor's own
locking". QEMU's image locks are `fcntl` locks on a file, so an NBD disk has none. Two `qemu-io` processes
both wrote, and all three tests that start a guest twice failed when both starts used one host.

| Option | Why not, or why |
|---|---|
| Refuse a second process's open on the same host | Ends live migration within a host, which is how QEMU is upgraded, and a backup that reads |
| A table of writers in the host, beside the header | A second mechanism, and its state would have to outlive a clean restart |
| Compare open numbers instead of hosts in the header | Removes code: one field and the host's id leave every comparison |

Only the last was built. The open number already identified a process with all of its connections. What
was missing is that a probe skips its own host, so a takeover and a read barrier now run the probe's
handler locally first. It costs a read of the cached header.

The price: a program that writes from several processes needs a `shared` disk, and a client that follows
another one on its host now has its first 16 reads compared.

The checkers of the simulator and of the fault suite had the same exemption, and lost it. The long run
has a third single-writer disk whose clients share two hosts.

| Check | Result |
|---|---|
| Guests started twice on one host; migrations within a host with raw, qcow2 and luks | Passed |
| 2,000 simulator seeds | 22,760 takeovers, 8,920 refusals and 6,300 barriers; no failure |
| Without the local drain | A first scenario, which swept the delay of a racing write, still passed. With that write stalled by a paused lock holder, two scenarios fail |
| The long run with 4 hosts, for 120 s | No violation |

## A failed write outdated a read (an error in the test)

- Symptom: seed 24848881 at a524d52 reported a refused first write as a failure without cause.
- Cause: the checker took the time of a write's error reply as the last time at which it can take effect.
  The refusal was right. Temporary log lines, with an unchanged trace hash, showed this order:

| Time (s) | Event |
|---|---|
| 12.6035 | The primary appends a direct write of host-0 to block 255. The backup is paused, so it does not commit. |
| 12.9955 | host-0 learns that it is being fenced, and fails that write. |
| 13.2387 | A client of host-2 reads the committed version. Its open began at 12.62, before the writer's connection closed, so I7 does not apply. |
| 13.3031 | The backup is excluded, and the write commits. |
| 13.3036 | The client's first write finds that the block's checksum has changed, and is refused. |
| 14.1048 | The epoch of host-0 is bumped, so P3 holds. |

- Wrong guess: that the client had inherited the stale state of one that its host had refused at 12.61 s.

| Option | Why not, or why |
|---|---|
| The host withholds the error until the write's outcome is known | No promise needs it, and a host that is being fenced may never learn the outcome. |
| Any failed write justifies a refusal until the epoch bump | It would accept refusals that are caused by nothing: stale clients keep sending writes. |
| Some later read must have returned the write | Nobody need read the block again, so the false alarm would only become rarer. |
| Only a write that was running at the fence, and that covers a cell which the client read with another value before the bump and the next open | Built, also in the checker of the fault suite, which had the same error. |

The simulator's checker also became stricter. A write without an answer used to justify every later
refusal on its disk, and now does so only for reads before the epoch bump and the next open.
With a defect injected into a524d52 that refuses takeovers after an unchanged read of three blocks, the old
checker failed 20 of seeds 1 to 300, and the new one those 20 and 30 more. Without a defect, 20,000 seeds passed.

A model-labelled check, independent of the author, confirmed the error: the linearizability checker already
let such a write take effect until the epoch bump, so the two checks contradicted each other. Only the
justification of a refusal has changed; no check of returned data has.
