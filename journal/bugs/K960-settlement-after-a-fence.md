# K960: A host crashes if it is fenced while it settles a move

Found by a model tester, who paused a host during the cleanup of an abandoned move. The host died of SIGSEGV.

**Cause.** The settlement tested the source's epoch, waited for the destination, and then used the source's side, which the fence had destroyed.

**Fix.** It tests both epochs after its last wait. Every use of a side in `DiskMove` was read, and follows such a test without a suspension.

**Test.** `SingleMove.SettlementSurvivesAFenceInTheSourcePair`, which aborted without the fix. There is no cost.
