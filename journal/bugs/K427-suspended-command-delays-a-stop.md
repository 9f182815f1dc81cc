# K427: A suspended `disk delete` stretched a clean stop to a minute

Found by a tester of [K412](K412-interrupted-command-behind-a-cut.md)'s fix, a model. It is a regression of that fix.

**How it showed.** With a suspended deletion of 1,000 disks, a host's clean stop took 52 to 61 s, and once ended in a fence.

**Cause.** Each 64 deletions waited 10 s for their own probes.

**Fix.** After one unanswered probe, the other changes of that request fail at once. The error no longer adds that the change may have taken effect.

**Test.** `HostNodeTest.CleanStopWaitsForOnlyOneProbeOfAnUnreachableCaller`.
