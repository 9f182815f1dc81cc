# Application locks: what a client can know

## Problem

A client must learn that it lost a lock, also when its host is paused or cut off and can send
nothing. It should learn that before another client gets the lock.

## Options

Only the last was built; the others were rejected on paper.

| Option | Flaw |
|---|---|
| The client sends empty flushes, which need the lease | A success shows that the lease was held at one instant, not how long it still runs. A flush is not empty if a neighbour on the host has dirty blocks, and then waits through a failover: a false loss. |
| A private request that returns the remaining lease | Exact, but it queues behind the connection's input, which the host pauses when 8 MiB of writes wait for a failover: again a false loss. A lock that waited needs a second round trip. |
| The host pushes the absolute end of its lease | Chosen. Output is never paused, the grant carries the first promise, and a client that was paused finds in its socket the proof that it held the lock throughout. It needs a common clock, which the handshake verifies. |

The lease alone was not enough. Two paths hand locks on before it ends: a host that confirms its
fencing, and a clean stop. Both now wait for a running promise, which delays them by at most
`lease_timeout`, and only on hosts with application locks. Without the first of these waits the
simulator finds two holders at seed 7 (mutation `applications-fence-ignores-promise`).

## Smaller decisions

- **Unlock waits for the master.** The release message has no reply, so a try-lock on another host
  could have overtaken it. A probe of a resource that nobody holds serves as the acknowledgement, and
  is resent after a failover like any probe. It costs one round trip.
- **No receiver thread.** The calling thread reads its own reply. The watch thread polls only for the
  close of the socket, and reads promises every 50 ms, so it is not on the path of a request.
- **The command dies with `fencevol lock`.** `PR_SET_PDEATHSIG` reaches only the direct child, and a
  guard process can be killed together with its parent. A pipe with `O_ASYNC`, `F_SETOWN` of the
  group and `F_SETSIG` of SIGKILL makes the kernel kill the whole group when the pipe closes.
- **CLI11 rewrites arguments**: it turned `[a,b]` into `a` and `b`. The command is taken from `argv`.

## The lock master did not scale to application locks

The advisory master was written for open locks: a list per disk, rescanned for every waiter at
every change. Applications can put thousands of ranges on one disk, and the master shares its thread
with all metadata. CPU time with 8,192 granted ranges on one disk, one run each:

| Waiters | Lock and unlock of a free range, lists | With `ConflictIndex` | Search for blockers (every 50 ms), lists | With `ConflictIndex` |
|---|---|---|---|---|
| 0 | 50 us | 1.4 us | 11 us | 6 us |
| 64 | 1,969 us | 1.4 us | 2,781 us | 69 us |
| 2,048 | 69,365 us | 1.6 us | 68,265 us | 1,879 us |

The index groups locks by mode and by the power of two above their length. That bounds how far before
a range an overlapping lock can begin, so ordered maps suffice and no interval tree is needed.

## `fencevol locks`

- Permanent counters by range would cost a hash lookup per direct operation. The master counts by
  range only during a sample; otherwise an event costs an increment and a branch.
- The master knows extents, not disks. Reading every extent map would call back the map locks of all
  hosts, and would wait for, and so fence, the stuck host that the operator is looking for. Each host
  instead searches the map blocks that it has cached. Hosts that use a range have its map block.

## Rates

docs/applications.md has the figures, all from a saturated machine. With 64 hosts, atomic operations
on one block ran 39 to 64 times as fast as updates under one lock, because they share commits, while
each holder needs a commit of its own and about four round trips. That gap follows from committing
at the unlock, so it was left, and the manual recommends atomic operations.
