# K110: If most hosts lost their links to the targets, the others waited without bound

Found by the core tester, a model.

**How it showed.** With two of three hosts cut from both targets, the third got no reply and nobody was fenced.

**Cause.** A primary that most hosts cannot reach counts as failed, which stops the fence timeouts. No failover followed,
because its peer was as unreachable.

**Fix.** That excuse ends once a host has waited at such a primary for `idle_fence_timeout`. The script's read then returned after 17.4 s.
The waits add up for as long as the primary is unreachable; at first the timer restarted whenever a waiter left.

**Cost.** That is longer than the 1.5 s of a single host. The monitors cannot tell this fault from a broken link of the only
target, for which no host should be fenced, and a wrong fence here fails most VMs of the cluster.

**Test.** `LinkCut.HostsThatReachNoTargetAreFencedAlthoughTheyAreTheMajority` and `WaitsForAMajorityWithoutTargetsAddUp`.
