# K333: A monitor with an uncommitted move never found the leader

Found by the simulator (seeds 4042201 and 4054692 at commit 7a814bc).

**How it showed.** One monitor accepted the move of another, and was killed or cut off before the commit. The move was given up, and the other monitor became the leader at its former address.
The first one stayed `down` until the next election, and the loss of the third monitor then left no quorum.

**Cause.** A monitor connects to and admits only the addresses of its accepted view, and only the leader sent views. The leader's announcement had the lower `address_version`, or was not sent at all.

**Fix.** A follower sends its view to a peer that has no leader and an older view, provided that it is committed in the current term. The peer treats it as a delayed message of the leader.
A rule for announcements could not tell this leader from a former machine of a moved monitor.

**What remained.** If the third monitor fails before the first one returns, the other two disagreed on the address until it was back.

**Cost.** One view for each commit is sent to a monitor that hears only followers. The messages have the same format, and an earlier program ignores that view.

**Test.** `ReplacementTest.MonitorWithAnUncommittedMoveFindsTheLeader` fails without the fix.

**The rest.** A monitor without a quorum now admits a peer's newest generation at any address; see [adding-monitors](../adding-monitors.md).
`test_two_monitors_form_a_quorum_despite_an_uncommitted_move` was the expected failure.
