# Own consensus against etcd or a Raft library

## Problem

The monitors must agree on one value of a few kilobytes that changes a few times per failure. That
much any consensus implementation does. Three requirements decide the choice:

1. The loss of a monitor, the leader included, must not interrupt a lease of 1 s, since a host
   without a lease completes no I/O.
2. A monitor that returns with an old or empty disk must catch up before it votes (I16).
3. The same code must run in the seeded simulator.

## Options

**etcd 3.4.23** (Debian's `etcd-server`), three members on loopback with `--pre-vote` and no TLS,
driven through its JSON gateway by a client that retries at a follower every 50 ms. "Tuned" is
`--heartbeat-interval 50 --election-timeout 400`, which equals our timers. fencevol ran with TLS and
64 hosts. The machine was busy with other work during both (load average about 40), and the runs
were not alternated, so the latencies are rough. The gaps are set by timers.

| | etcd, default | etcd, tuned | own |
|---|---|---|---|
| no lease renewal after SIGKILL of the leader | 1124, 1301, 1578 ms | 514, 626, 747 ms | none |
| no lease renewal after SIGSTOP of the leader | 957, 1179, 1408 ms | 400, 452, 509 ms | none |
| new leader after SIGKILL | as above | as above | 24, 32, 73 ms |
| new leader after SIGSTOP | as above | as above | 414, 434, 437 ms |
| lease granted when 1 s is requested | 2 s | 1 s | 1 s |
| one change | 3.0 ms (4 KiB put, median) | 3.5 ms | 8 to 12 ms from `fencing` to `fenced`, which includes 5 fence records and pushes to 66 members |
| member restarted with an empty disk | panics: `tocommit(331) is out of range` | not run | recovers |
| resident memory of the leader | 45 MiB | 45 MiB | 16 MiB |

"None" is by construction, since renewal does not involve the leader. A simulator test asserts that
the lease is unbroken; on real processes all 64 hosts held one 1.3 s after each of the six faults.

etcd renews leases through its leader, so with default timers every host would lose a 1 s lease at
each election, and tuned it would have a quarter of the lease to spare. We would have to build the
lease layer anyway, tied to what each member has *accepted* (I2), which etcd does not expose. It
fails requirements 2 and 3 outright.

**libraft 0.15** (`libraft-dev`). Read, not run. Its `raft_io` interface could be implemented on the
simulator, and it has pre-vote. But `set_term` and `set_vote` have no completion callback, so they
would block the loop that answers heartbeats on a disk write. The interface also asks for a log with
append and truncate, and for snapshots, none of which one value needs. Nothing in its header covers
a member that has lost its disk.

**Own, whole value.** `consensus.cpp` has 280 lines and its state file 220.

## Choice

Own. The decisions inside it:

- **Standings instead of requests and replies.** Each monitor repeats its durable state, and votes,
  acceptances, the pre-vote and I16's recovery reports are all read off that one message. There are
  no retries and no reply matching. Reporting only what is durable makes the leader write before
  its followers do, which costs one more sync per view and removes a class of crash cases.
- **Views travel to members as changed host entries.** The whole view to 1,024 hosts from three
  monitors would be about 150 MB per change (computed). A test asserts that a host's traffic with
  1,024 hosts is within 10% of that with 4.
- **The followers decide when their own grant is over**, and report only that. The design had them
  report the remaining time, which the leader would have had to carry across clocks and terms.

## Wrong guesses

- "A restarted monitor needs reports from enough others to intersect every quorum." True for three
  monitors, where that is everyone. With five, the old process's vote can still be on its way into a
  quorum that none of the three reporters has heard of. So a standing counts for 2 s only, and such
  a recovery uses reports from after 2.25 s.
- "The lease is the minimum of both sides' `lease_timeout`, so settings may differ." Not across a
  restart with a smaller value, after which the monitor underestimates its earlier grants. The bound
  is now in the view and never decreases.
- "A heartbeat that has just arrived is recent." See bugs/membership.md.
