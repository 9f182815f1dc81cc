# Telling histories apart

## Problem

Four losses had one cause: after a restore of the monitors' disks, equal numbers were taken for equal histories.

| Bug | What was taken for proof |
|---|---|
| [K87](bugs/K87-repeated-shard-epoch.md) | An epoch's number, which two restores can repeat |
| [K330](bugs/K330-new-cluster-beside-an-unmounted-store.md) | `cluster_id`, which two formats can share |
| [K576](bugs/K576-unfinished-resync-under-an-old-view.md) | An unchanged epoch, although an exclusion keeps it |
| [K141](bugs/K141-former-machine-ends-cold-start.md) | The logs of two machines, of which one was no longer the target |

`models/history.pml` has one scenario for each rule below, and seven variants that fail. It checks each rule alone, in about 25,000 states;
only the simulator checks them together with the rest of the protocol. Options that have no figure were rejected by reasoning.

## Epoch ids

| Option | Finding |
|---|---|
| An id in every stored record | 8 bytes for each record, and a second decoder for all old logs and checkpoints |
| An id in the view, drawn by the monitors | It protects the same comparisons, but each of the three places that start an epoch needs random input |
| **The primary draws it, and only `StartEpoch` stores it** | Chosen. `ShardState` gives it to every position that leaves a log: markers, floors, reports and replies. Stored records keep their bytes, and old epochs have the id zero |

Positions with one epoch and two ids are unordered, so `a >= floor` is false for them without any change of the caller. The tests of the form `a < floor` had to become
`!a.reaches(floor)`. The first build missed that the floor client composed its position from an epoch and an LSN, and over 40 replication tests failed.

Requiring that a log *contains* the floor would be stricter, and is wrong: the floor of a withdrawn arbitration is a position that no surviving log has.

A view could list its ancestors, so that any logged view is compared exactly. That list grows with each power cut. It is unnecessary, because a cold start exceeds each of its
predecessors by at least 1,000,000: a logged cold start that is closer, or later, is no ancestor, and an earlier one has lower epochs, which the floors reject.

## The volume id

Each monitor is formatted alone and must write the same first view, so `format` cannot draw the id. The view that starts the first primary does.
The id is in the logs and not in the superblock: a store is formatted before any monitor runs, and a store without records belongs to no volume.
Monitors that were formatted by mistake have no id yet, and `force` takes it from the logs.

An upgraded volume accepts logs without an id for ever, since its peer's disk may return from before the upgrade. [K923](bugs/K923-foreign-store-without-a-volume-id.md) limits that to the registered store.

## The logged view

The plan was that a shard logs the view when its own in-sync set changes. The model refutes that (`OWN_EXCLUSION_ONLY`): a target that is excluded only from the metadata
shard keeps receiving data, and has new data under old metadata without any resync. Every shard therefore logs every exclusion. An addition needs no record, because the joiner's
committed position already shows that a shorter log of its source is stale.

This replaces the settings record that an exclusion from the metadata shard or a move caused, and the bookkeeping that kept commands from waiting for it.
A first version appended the record before the service had started, which broke I14 in eight tests.

The shards adopt a view at different moments, which the model omits. A write in that interval precedes the record. It matters only if power fails within the interval, all
monitors return with older disks, and the other target's disk is lost. No node then has a record of the lost commit, which the [fault model](fault-model.md) excludes.

## The hosts' record of a move

The argument that K141 could not be fixed assumed hosts without state. A move must reach W of N hosts and a cold start must hear R, with W + R > N.

| Option | Finding |
|---|---|
| Hosts save every view's id | One sync on each host every 5 s, and every restore of the monitors would need `force`, even a harmless one. The logs already expose all but a move |
| W = N, R = 1 | No wait after a power cut, but one dead host blocks the replacement of the last copy's machine |
| The cold start itself waits for R hosts | Servers could not become healthy before the hosts start, and a reboot of the monitors would stop the VMs of a minority of hosts |
| **W is more than half, R is half, and only joins wait** | Chosen. With two hosts, one suffices after a power cut. A host that shows a lost move starts a new cold start |

The peer's log counts in place of the hosts, since a cold start always consults it. An ordinary replacement therefore never waits for a host.

Because the servers run before the hosts are heard, a repeated `config apply` could admit the moved target and resync it from the former machine's history. A move is
therefore refused until then.

Two concessions keep a power cut free of an operator. A host with a blank or damaged disk counts as a report, because hosts may be diskless. And the reports of all hosts that the view lists
suffice, because the file may list more than twice as many. In both cases a move can be missed only if no host that takes part has its record. [With a blank target](lost-moves.md), the check is stricter.

## A killed `force`

Some message of the command is always the last that the override needs ([K456](bugs/K456-killed-force.md)). What can be arranged is that the operator has been told before that message is sent.

| Option | Finding |
|---|---|
| Always require a second command before a resync overwrites commits | The killed command's override would still serve old data, and every ordinary override would leave one copy until the operator returns |
| **The command prints the committed override, and then confirms it. Nothing serves before that** | Chosen. Only a killed command needs a second one, which may force either target |

## Special cases that stay

- The comparisons of host epochs and settings in a cold start. Logs of earlier releases have no view, and `force` needs both to restore the hosts and settings.
- The three rules that withdraw an unconfirmed exclusion. The plan was one rule: end the epoch, finalize the floor, and take the longest log that reaches it. But the floor of two copies lags.
  If the primary's disk is known to be old and its peer has rebooted, the peer's may be old too and still reach that floor. Today that waits for `force`
  (`LateExclusion.OldCopyThatIsKnownToBeStaleWaitsUntilThePeerIsForced`); the single rule would serve. It was not built.

## Cost

A reply to a host and a floor request grow by 8 bytes. A record does not. Each exclusion or move adds one record without data to each shard, and `force` one view.
