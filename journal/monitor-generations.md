# Two machines for one monitor or target

## Problem

A monitor's marker proves that its disk has its own machine's last write. It cannot know that another
machine has voted in the same name since. The first defence was bookkeeping of addresses: one move at a
time, no lease before a member has seen the move, and a list of 64 former addresses (`review.md`).
Three scripted tests failed with that code (`tests/unit/membership/replacement_test.cpp`):

| case | result |
|---|---|
| The old machine gets an unused address | The leader and it committed a view that the other two never saw |
| The replacement had the same address, as the manual recommends, and the old machine returns | It was elected with a monitor that had missed a fence |
| The same with five monitors | A fenced host held a lease again |

Only the first was known. The other two involve no change of the view, so no rule about addresses
could have covered them.

## Options

| option | finding |
|---|---|
| The view stores the version that set each address, and a disk stores the one that it recovered under | The plan in `review.md`. It misses a replacement at the same address |
| The view stores a random disk identity, and the leader admits a new one | Covers empty disks. A copied data directory has the same identity, and a new identity at each reboot cannot be committed after a full power cut, when nobody may vote |
| **Each recovery takes a generation that the reporters record** | Chosen. No view is needed, so it works without a leader |

The first two were rejected on paper. The chosen one is the idea known as crash vectors: whoever counts
a majority merges the generations that its members know, and drops the members that are superseded.

It also made a timing assumption unnecessary. A standing used to count for 2 s after an echoed
timestamp, and a recovery among five monitors waited 2.25 s for that. Both are gone, with the rules
about addresses. The cost is one write on each monitor for each recovery, and 16 bytes per monitor in
each standing and acknowledgement.

## Details that the first sketch had wrong

- **An unproven monitor must write.** If two rebooted monitors confirm a generation from memory and
  restart again, they can recover with the old machine and forget the new one, which is already current.
  The model's variant `VOLATILE_RECORD` finds it. Such a write clears the marker.
- **A superseded disk is unproven, not lost.** Otherwise two monitors that start once with an unmounted
  data directory would make their real disks worthless.
- **An override skips a million generations.** It may have lost the numbers with the disks, and the
  third monitor would supersede the forced ones when it returns.
- **A member keeps the generations with each grant**, not for ever. A generation that only one dead
  monitor had heard of would otherwise disqualify a working monitor for the life of the member.
- The first model had leases and reboots in the same run, and did not finish in 5 minutes on a busy
  machine. A run now has one or the other.

## Targets

`review.md` suspected that an `add_peer` could be granted after its target had moved. It can, and
without any race: the primary's link outlives the move, so a resync that ends later admits whatever
machine has the new address. Looking for the kind showed that no move is needed. Both tests in
`tests/simulation/tests/target_replacement_test.cpp` read an overwritten value after a saved write.
The committed floor hides the fault unless the old machine's log was complete when its replacement
joined, and the primary fails before its next report.

| option | finding |
|---|---|
| Grant `add_peer` only for the process that the monitors hear, and change the revisions at a move | Misses the same address |
| Append a record before `add_peer`, so that the floor passes every earlier machine | Misses a copied store, which joins without `add_peer` |
| **The view names each target's boot id, and a proof holds for one generation** | Chosen |

Targets can use the view, unlike monitors, since they do nothing without it anyway. The cost is one
more view after a reboot. Moving a target that is in sync no longer needs `--accept-data-loss`.

The generation alone was not enough. A primary that keeps streaming to the old machine can vouch for
the new one while the shard is idle, and then commit without it. So a link ends when either side's
generation changes, and a peer's message counts only under the same generations. This case was found
by reading, not by a test.

The simulator's disk replacement now also switches between two machines, each with its markers.

## Finding monitors that have moved

The random simulation had stopped moving some monitors, because a node that is cut off while all of
them move cannot ask anybody for the new addresses. Reading the file again would help only once the
operator has copied it, and asking the targets fails if they have moved too. But the view has the
address of every node, so a moved monitor now calls those that it does not hear. Since no address
matters for safety any more, an announcement needs no proof and can come from an uncommitted view. It
replaces the addresses that monitors passed to each other. Every monitor moves again in the simulation,
and a simulated monitor now keeps the file that it started with; before, it saw every later edit.

## Old disks on a majority of rebooted monitors

It can give a wrong answer: the old view may name a target as the only copy that has since been
excluded, or renew the lease of a fenced host. Two kinds of evidence now stop it.

| evidence | reaction | remedy |
|---|---|---|
| A heartbeat names a newer view than all monitors have | The monitors wait. They listen for `lease_timeout` first, which is added to every start after a power cut | `force` a monitor, which takes the member's view |
| A target's log has a later shard epoch than the view | No shard starts | `force` that target |

It cannot be closed: if every witness is down, old disks look exactly like a power cut. Waiting for both
targets after every power cut would narrow it further, but then one dead target would need an operator.
Storing the view on the targets was not built. It would also expose repeated host epochs after a full
power cut, at the cost of a second file and a sync on each target's disk for every view.

## The stall at the loss of a monitor

Two runs of `fleet` at 30,000 ops/s on 64 hosts, with the stores in memory, and twelve faults in each:
SIGKILL and SIGSTOP of the leader and of a follower, three times each. Both had no wrong answer, no
fence and no failover.

| priority | load average | longest request |
|---|---|---|
| Normal | about 100, from other work | 493 ms, twice, each within 2 s of a killed leader; 294 ms in a second without a new fault; 116 ms before the first fault |
| Real-time (`chrt -r 1`) | similar | 27 ms; 22 ms before the first fault |

The first run looked like a stall at the loss of the leader, but it did not survive the removal of the
competition for cores. Neither run used a disk or the full rate.
