# K40: A reclaim of a million application locks aborted the host

Found by the stress tester and the clients tester, both models.

**How it showed.** At a drain or failover the host failed the check of the frame size, with 35 MB.

**Cause.** `ReclaimDone` carried all advisory locks. Its other lists are bounded by the request slots and the pinned blocks.

**Fix.** The host sends them in messages of 1,024. The master confirms or inserts each batch as it arrives, and at
`ReclaimDone` releases the locks of earlier sessions that no batch named. This changes the protocol between nodes.

**Tests.** `Resources.AHostReclaimsMoreAdvisoryLocksThanFitIntoOneMessage` and
`AdvisoryMasterTest.ReleasesOnlyTheLocksThatNoBatchOfAReclaimNames`.
