# K86: An override missed a lost replay, and a damaged journal

Found by the overrides tester, a model.

**Symptom.** `force` reported every saved write for a log with a fence record but without its replay. At a rollback, the
damaged journal of a host that had been fenced since left no mark. In both cases 5 of 6 saved blocks read as zeros.

**Cause.** The verification accepted a fenced host on its fence record, which precedes the replay. The marks were kept
only for a host with known locks or an outstanding reclaim, and a host without an epoch has neither.

**Fix.** On the metadata shard, the verification also needs `FinishReplay` (K83). A host that a rollback fences may hold
any lock that no other host holds.

**Cost.** Such a `force` is now a rollback. With a damaged journal it waits for the other target, an empty replacement,
or `check --repair --allow-degraded` (K3).

**Tests.** `UnavailableBlockTest.AForcedLogIsVerifiedOnlyWithTheReplay` and
`ARollbackMarksTheBlocksOfAHostThatWasFencedSince` fail without the fix. The first script passes. The second times out
in that wait; after `--allow-degraded`, the 5 blocks give `EIO` and are listed as lost.
