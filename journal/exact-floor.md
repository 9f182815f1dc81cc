# An exact floor for a sole copy, and cold starts

## Problem

An independent check of a6518d9 lost saved writes in three ways, all without an error:

1. An old copy of the only in-sync target passed if it was newer than the monitors' floor, which lagged by
   a second, and the writing host had stopped too.
2. Old disks on most monitors named the wrong target as the only copy. The right one was down, and its data
   was discarded when it returned.
3. A damaged last batch of a sole copy counted as torn, because nobody knew that it had been acknowledged.

The manual admitted two of them. The simulator replaced a target's disk only while both were in sync, and
`failover.pml` assumed that somebody knows the newest commit, so neither could find them.

## The model

`models/floor.pml` lets any nodes return with current, old or empty disks, provided that one disk still
knows the newest commit. It refuted two drafts:

- The exact floor was checked only for a sole copy. Two in-sync targets that were both rolled back then
  proved each other, although the monitors knew a later position. Every target that does not serve must
  now reach it.
- A cold start compared only shard epochs. A peer rejoins without a new epoch, so old monitors and an old
  primary agreed with each other while the "excluded" peer held the commits. A cold start now marks every
  exclusion as unconfirmed.

Reading found a third gap that the model has no state for: views that changed only a host. Monitors that list
a host as stopped never replay the journal of its later epoch, and reuse that epoch, whose writes then count
as duplicates. A target therefore reports the host epochs in its logs.

The first model chose a majority freely at each step, and did not finish in 8 minutes. With one majority
before the fault and the least overlapping one after it, it has 650,159 states and takes 20 s. It has one
fault, two records and five view changes.

## Where the position is kept

Sending the floor through the view was rejected unbuilt: each view goes to every host. Both designs that were
built send it from the shard's thread to all monitors, without a leader.

- **Synced** (2523944): a monitor answers after a write of 4 KiB, which serves all requests since the last one.
- **In memory** (2b7755c): it stores the position in its marker, and answers at once. After a reboot of most
  monitors the floor is unknown, and a sole copy that has rebooted too needs `force`. The peer cannot help.

`bench/run-fleet --degraded`, 150,000 ops/s for 60 s on one target, alternating on one 32-core machine whose one
disk also holds the monitors' files. The last design is 2b7755c without the wait, which is unsafe.

| Floor | Saved write p50, ms | p99 | p99.9 | Steal, cores | Monitors, cores |
|---|---|---|---|---|---|
| Synced | 5.2, 3.2, 3.3 | 21, 15, 21 | 30, 38, 55 | 0.48, 0.02, 0.02 | 1.0 to 1.2 |
| In memory | 4.2, 3.2, 2.4 | 19, 18, 8.8 | 27, 30, 14 | 1.16, 0.29, 0.04 | 0.8 to 1.0 |
| None | 1.5, 1.4, 1.4 | 5.1, 4.9, 4.7 | 9.1, 8.2, 8.0 | 0.04, 0.02, 0.02 | 0.2 |

The first run of both designs had too much steal time to count. Wrong guess: that the round trip would be almost
free on loopback, and the sync would be the cost. At least half of the added median remains without a sync.
The lone target's three threads are fully busy in all runs, so presumably the reply waits for a long loop
iteration, and three more sends for each commit lengthen it. That was not profiled.

Of 1,000 simulator seeds, 93 waited for an operator with the floor in memory. In 14 more, the simulated operator
answered such a wait with its usual remedies, which were wrong there, and at least one of those lost data. With the
synced floor, none of the same seeds failed.

## Choice

Synced. With the floor in memory, every power cut of a degraded pair ends with an operator who must accept data
loss without being able to tell whether there is any, and a damaged last batch again looks torn. That is not worth
a gain of at most 1 ms in the median. The other design has no switch, and stays in the history.

The price is a median of 3.3 ms instead of 1.4, and three to four times the p99, while one target is down at full load.

## What became needless

| Rule | Result |
|---|---|
| The floor's shorter interval while a shard has one copy | Deleted |
| A rebooted sole copy waits for every active host | Deleted, so a dead hypervisor no longer blocks it |
| The same beside a peer whose copy is lost | Kept: the floor of two copies is not exact, so only hosts may know |
| Unconfirmed exclusions | Kept: `CONFIRM_AT_ONCE` fails. A peer takes part in commits until the primary adopts its exclusion |
| Markers | Kept: without them, a restarted process of a pair could not continue without its peer |

So the change added more code than it removed.

A cold start could let a sole copy that has kept serving continue without its absent peer. That was not built:
a lost view may have forced the peer. A degraded cluster whose monitors reboot together therefore needs
its second target, or `force`.
