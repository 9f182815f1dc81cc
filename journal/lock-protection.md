# What a lock protects

**Problem.** "No write of a holder lands after the next grant" had a separate test for each way in which a lock ends, with two notions of a descendant and one of a started request.
Testers found a gap in each ([K937](bugs/K937-write-after-the-next-grant.md), [K311](bugs/K311-orphan-of-a-former-holder.md)).

## The rule

1. Each connection has one **lineage**, which the host reads at the open: the client, its ancestors, and the holder whose tag it has inherited. Every test uses it. Ancestors only disappear,
   so a lock request needs no new walk, except to forget a former ancestor. If it cannot be read, the open fails while any lock exists, and otherwise the next lock request does.
2. When a lock ends, the host records the **input position** of each connection with the holder in its lineage, including the bytes in the socket and in the ring. In the lock's pair,
   the release waits for every modification before that position. In another pair they fail.
3. While a holder has a **lost lock** that it has not closed, its lineage can write nothing, and nobody can write through a plain name. The host knows those holders from its own
   connections, and at its start from one pass over `/proc`. A timer tests their markers, so a write costs no system call.

## Options

| Question | Option | Result |
|---|---|---|
| A descendant without the token | Refuse its writes with `EPERM`, so that the mistake shows in its first run | Rejected. It breaks every script that works today, and prevents no further write: both designs cover a descendant up to the same position, and neither after it |
| | Protect it like the holder | Chosen |
| An unread write at the release | Fail it at once | A thread's unlock would fail another thread's unrelated write that was a microsecond old |
| | Wait without a limit | A rate limit could hold the lock for minutes, and other hosts' opens wait for a closing holder |
| | Wait for 2 s, or as long as the cluster delays it, and then fail it | Chosen |
| The tags in `RLIMIT_LOCKS` and `RLIMIT_RSS` | Delete them, now that a lost lock refuses all plain writes | Rejected. They still stop an orphan after the holder's close, and a PID namespace that survives its guard. Five existing tests show those cases. They only ever refuse |
| Finding lost holders | List the directory's locks, and take each unknown one for a loss | The released library sets a second marker, and hosts can share a directory, so healthy holders would look lost |
| | Test the marker of each process once, at the start | Chosen. The protocol and the markers stay as they are, so an upgrade in any order loses no protection |
| [Forged markers](bugs/K963-forged-marker.md) | A file with the socket's mode | The released library would set markers that the new host does not read |
| | A secret in the offset | `/proc/locks` shows every offset |
| | No locks in a directory that all users can read | Chosen |

## Cost

The host's processor time on a busy machine, in three alternating runs of release 0.3.0 and of this rule:

| Operation | Before | After |
|---|---|---|
| An open and close | 1,006 to 1,171 µs | 1,015 to 1,340 µs |
| A lock and unlock | 60 to 83 µs | 55 to 116 µs |
| The same while the holder has 500 other connections | 750 to 963 µs | 899 to 1,456 µs |
| A cached write with a token | 14 to 15 µs | 13 to 17 µs |

Unrelated plain writers fail until a holder closes its lost lock. An unlock now also waits for the writes of the holder's other connections and descendants to other disks.
A lock needs a socket directory that the holder, but not every user, can read, and a host that can read `/proc/PID/stat` of its clients' ancestors.
