# Adding monitors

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

## The model

`models/voters.pml` has 1.9 million states. Each variant lacks one rule and fails:

| Variant | What the rule prevents |
|---|---|
| `IGNORE_LISTED_COUNT` | A member counts two answers as a majority after the cluster has grown |
| `NO_LEASE_WAIT` | Grants of the first two monitors still run when the other three fence the host |
| `ADD_TWO_AT_ONCE` | The majorities of consecutive views are disjoint |
| `RECOVER_FROM_ANY_REPORT` | A new monitor copies the floors before a smaller majority has stopped syncing more |

The design had a separate step that syncs the merged floors on a new majority. The last rule makes it unnecessary.
The model loses no disk and has no terms; `RandomFaultTest.AddedMonitorsSplitNoViewAndProlongNoLease` has both, but no floors.

## Wrong guesses

- With four monitors, two reports intersect every majority that includes the recovering one, which would have shortened the interval. But those two can hold an addition that was
  dropped, while the other two have committed further views as a majority of three. A recovery still needs a majority.
- Ignoring the reports of monitors without the addition only for the majority was not enough. They would still have completed "all have reported", and started a cold start of a healthy cluster.

## Left out

- Several pairs. Each has its own view, but a name lookup and the count of the pairs use one majority for all of them.
- Growth from one monitor: the second could never hear a majority of two.
- Removal and automatic demotion.
- K333 and K334. Their cause is that addresses keep former machines out, which a longer list does not change.
