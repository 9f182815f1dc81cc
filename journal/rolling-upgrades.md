# Rolling upgrades

Wire version 6 had `Since` fields and `View::wire_level`, but nothing raised the level, and no test ran two builds.
Whatever refuses an old node must be in the old release too, so it could not wait for the next one.

## Who checks the nodes

| Option | Result |
|---|---|
| The command checks, and the leader commits what it is told | Rejected. An old host can join between the check and the commit |
| Each entry of the view holds its node's version | Rejected. It changes the stored format, and every restart of a monitor would need a view |
| The leader checks the heartbeats against the committed view, and proposes in the same step | Chosen |

A leader has one proposal at a time, so a join is either in the view that it checks, or is decided under the new level. A host's
entry names one process, whose release cannot change, so a heartbeat of any age is proof. Targets and monitors can restart
at any time without a view, so for them the check is only a courtesy, and the refusal afterwards is the rule.
No new interleaving affects safety: to the others, a refused node is a node that is cut off. There is therefore no new Spin model.

The command runs the same check on every pair first. Otherwise one old target in pair 1 would leave pair 0 finalized, which ends
the way back for the monitors and hosts without enabling anything.

The design listed monitors, targets and hosts. It missed two cases:

- A spare of the old release would have replaced a target, and then been refused as that target. Its offer now has its release.
- A pair that is added later would have started at the old level.

## The second build

| Option | Cost |
|---|---|
| Build the whole tree with another `max_wire_version` | Every object, since `codec.h` includes that header |
| A run-time switch that feigns version 7 | None, but it tests no second decoder, and ships in the product |
| Recompile the objects that depend on one message's layout, and link them before the libraries | 4 objects and a link. Chosen |

The field is in `HeartbeatAcknowledgement`, which every host and target receives ten times a second or more. The test does not
change a message of the data path, or a stored format.
