# A lock holder that keeps reconnecting

## The problem

A reclaim counted as progress, and a new session repeats each unfinished message from its start. A
holder whose connection was reset before a large message had been transferred was therefore never
reported. Scripted tests found four forms. Each has a 256 KiB message on a slow link, and default timeouts.

| Form | Reset every | Before | Now reported after |
|---|--:|---|--:|
| The holder's write never arrives | 1 s | Not reported in 120 s | 17.5 s |
| The same | 3 s | Not reported in 120 s | 28.5 s |
| The reply to a read that pins the lock never arrives | 0.5 s | Not reported in 120 s | 16.9 s |
| The waiter needs a map lock, which a request on the other target's data shard pins | 1 s | Not run | 17.4 s |
| The same, and the metadata connection is reset too | 1 s | Not reported in 19 s | 31.5 s |

## Options

Only the last one was built. The others were rejected by reading the code.

| Option | Why not |
|---|---|
| A reclaim never counts as progress | Parts of the repeated write still count. Not counting those either fences a slow host, as in seed 20696501. |
| Limit the sessions since the last ping | Misses the read, whose host's pings arrive. Fences a host that commits part of a backlog in each session. |
| Limit the sessions during one wait | Fences a host that waits for a commit or a grant, or holds an application lock. |
| The host reports such a primary as unreachable | If the primary's link resets every host, only the one with a large message reports it, and is fenced. If every host that reconnects reports it, periodic resets become a permanent outage, during which no dead host is fenced. |
| The primary detects the stall and tells the host | Chosen. Only the primary sees the other hosts' sessions, and only the host knows whether a reply has arrived and which callbacks wait for it. |

[locks.md](rules/locks.md#repeated-resets) states the rule. `StallNotice` is a message, not a field of
`Welcome`, so traffic without a stall is unchanged: seeds 1 to 40 have the same trace hashes as before.
A host of an earlier build rejects the message, and so gets no session after a stall.

The first version missed the last form. The host's pings denied progress, but its reclaims on the
metadata shard, which was not stalled, still counted. They now count only for `idle_fence_timeout` of such
pings. Ignoring them at once would halve the wait, but would also fence sooner after a single reset.

## Checks

Seven conditions were removed one at a time, and a test failed for each: the other hosts' sessions, the
minimum of 8 sessions, a complete write, a pending read of the store, a release by reclaim, the host's
denial of progress, and a reply in the host's previous session.

The random runs reset a node at most three times in a row. A temporary fault therefore reset connections
to the targets every 15 to 500 ms for 3 to 25 s, with socket buffers of 8 KiB. One host's link was limited
to between 100 and 600 KiB/s in one direction. Each row is 400 seeds.

| Resets of | Seeds with a stall | Seeds with a fence for no progress | Violations |
|---|--:|--:|---|
| One host, whose link is not limited | 0 | 0 | None |
| The slow host, which may be fenced | 94 | 49 | None |
| The same, with concurrent faults | 72 | 75 | None |
| All hosts, none of which may be fenced | 0 | 5 | Those 5 |

The five seeds fence the slow host with the same trace hash before this change, and are open. All have a
reset at least every 64 ms and an upload of at most 151 KiB/s. Probably not even the reclaim arrives, so
that the primary sees a silent host while the others get their pings through. This was not traced.

## A host that reset its own session

`PrimarySession` counted only complete messages, and reconnected after 4 s without one. A reply that took
longer was therefore requested for ever, with no fault but a slow link. Found by reading; a reply of 256 KiB
at 16 KiB/s reproduces it. Part of a message now counts, as it does on the primary.
