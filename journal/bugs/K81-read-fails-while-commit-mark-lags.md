# K81: A read fails although the in-sync peer has the block

Found by the power tester, a model.

**How it showed.** With a backlog on the link between the targets, a saved block that was unreadable on the primary gave `EIO`.

**Cause.** The backup answers from its committed blocks, and its commit mark was behind the backlog. The repairer gave up after four attempts in 300 ms.

**Fix.** An answer of an in-sync peer counts as an attempt only once the positions prove that it concerns the requested version
([K2](K2-repair-takes-older-version.md)). A peer without a session commits the records that it shares with the requester before it answers.

A failed read also says why it failed: `unavailable` while a copy may exist, and `corruption` only after both targets have answered.

**Cost.** Such a read waits for the backlog.

**Tests.** `BlockVersion.ReadWaitsForALaggingCommitMark` and `BlockVersion.ReadErrorOnEitherTargetIsNotCorruption` in `replication_test`.
