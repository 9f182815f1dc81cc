# Adding, removing and moving monitors

With three monitors, one dead and one rebooted block the cluster; five continue. The number was fixed by `format`, and every message
with another number was rejected.

Consensus is the easy part: one addition for each view, as in Raft. Leases and floors are majorities that no leader takes part in, and a
member that counts them may have an old view.

| Option | Result |
|---|---|
| Rolling restarts with files of four and then five monitors | Rejected. Every host restarts twice, and nothing enforces the order |
| A flag `is_voter`, with a stage in which a new monitor only copies | Not built. It needs a new field in the stored view and a second kind of recovery. It would close the interval below, and is the way to removals |
| The view's list only grows, and a new monitor is one with an empty disk | Chosen. Recovery, generations and the merging of floors stay as they are |

The price is an interval in which four monitors count and three vote. The command therefore first checks that all of them run, but it cannot check that they reach each other.

## The first model

`models/voters.pml` had 1.9 million states. Each variant lacks one rule and fails:

| Variant | What the rule prevents |
|---|---|
| `IGNORE_LISTED_COUNT` | A member counts two answers as a majority after the cluster has grown |
| `NO_LEASE_WAIT` | Grants of the first two monitors still run when the other three fence the host |
| `ADD_TWO_AT_ONCE` | The majorities of consecutive views are disjoint |
| `RECOVER_FROM_ANY_REPORT` | A new monitor copies the floors before a smaller majority has stopped syncing more |

The design had a separate step that syncs the merged floors on a new majority. The last rule makes it unnecessary.
The model loses no disk and has no terms; `RandomFaultTest.AddedAndRemovedMonitorsSplitNoViewAndProlongNoLease` has both, but no floors.

## Wrong guesses

- With four monitors, two reports intersect every majority that includes the recovering one, which would have shortened the interval. But those two can hold an addition that was
  dropped, while the other two have committed further views as a majority of three. A recovery still needs a majority.
- Ignoring the reports of monitors without the addition only for the majority was not enough. They would still have completed "all have reported", and started a cold start of a healthy cluster.

## Removal

The list still changes only at its end, because a monitor's index is its identity in every file, message and generation vector. A flag
for each entry would allow any removal, but every file would have to keep the removed entries. A move gives up any other machine.

Three rules of the additions were wrong once the number can fall. Each is a failing variant of the new model (3.1 million states):

| Variant | What goes wrong | Rule |
|---|---|---|
| `COUNT_SMALLER_LISTS` | Two removed monitors that were never told, and one of the remaining three, renew a lease as three of five | A set of answers needs a majority of every number that it lists |
| `NO_FLOOR_IN_VIEW` | A floor on the last three of five is on one of the remaining three | The view that changes the number has the floors of a majority |
| `FLOOR_FROM_ANY_REPORT` | Such a report can be older than the floor | Only monitors that have accepted the committed view count |

A follower can miss a change and its reversal, so the wait for old leases now starts with the leadership. A leader that is to be removed
resigns first. An old file lists too few monitors, so a removal needs `--remove-monitors`.

With the floors in the view, a removed monitor can return with its old state. A new one can therefore recover **before** its addition, from a majority of the
present monitors. That closed the interval in which four monitors counted and three voted, where the loss of one blocked the cluster until its return.
It deleted the rule `RECOVER_FROM_ANY_REPORT` and the command's probes: the leader adds a monitor only while it hears it as current.
The model first had more than 40 million states and did not finish; sorting the three monitors that are in every view solved that.

## Several pairs

Each pair changes by itself, pair 0 first. A name lookup now counts each pair's majority from that pair's answers, and the number of pairs
is confirmed by a majority of pair 0's monitors. While pair 0 has more monitors than another pair, that pair's hosts also join pair 0 to reach them.

## Addresses (K333, K334)

Both bugs had been left open because admitting other addresses lets former machines back in. The objection covers less than it seemed:

- A former machine does harm only by taking a **new** generation, which supersedes its replacement. So a monitor without a quorum admits a peer's
  newest generation at any address, and the leader records that address in an ordinary view.
- Former machines that a member reaches cannot end their cold start, because a running target's view exposes them. So a member without a majority tries announced and
  configured addresses. It returns to the view's address if its monitor stays without its view for 3 s. A member without a view follows no such machine.

That deleted the change of an accepted view in place, its exemption in the simulator's check of agreement, the comparison of announcements by version, and the closing of
links at each change of the view.

The first version admitted the newest generation even with a quorum. `Operations.ReplacedMachineIsRefusedWhenItReturns` rejected it: an old machine that
returned between `config apply` and the start of its replacement undid the move.

Every monitor that has ever recovered now announces itself, and with 32 pairs most hosts are silent in most pairs. The calls to members therefore slow down with the process's age, to one round in 15 s.

## Stalls

The longest read and saved write of two QEMU clients, one run of each test of `test_added_monitors.py` and `test_moved_monitors.py`, with two pairs and
stores in memory, on a machine with a load average of 60:

| Killed at each step | Addition, removal or replacement |
|---|---|
| A monitor (leader or follower) or a target | 0.03 to 0.09 s |
| A host, for its own client | 1.14 to 1.21 s |

## Left out

- Growth from one monitor: the second could never hear a majority of two.
- Automatic demotion of a silent monitor. Five monitors cover that case.
- K92 has no fix, and K523 is a timeout of `force`; neither depends on addresses or on the number of monitors.
