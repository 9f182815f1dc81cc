# K66: A healthy VM became stale at a clean restart

- **Found by** the clients tester and the reports tester, both models.
- **Symptom.** After `disk release` and a second restart, the disk's new VM was refused its first write. With a full runtime directory, a clean restart made every client stale. After a lossless `force`, a lost registry made every older process stale.
- **Cause.** The next start opened the disk again for the released client, with its older claim. A record grew by 400 bytes when it was suspended. Every override counted as a possible loss of the client summary.
- **Fix.** The registry stores the release. The file is allocated for all records to be suspended. The summary block stores the volume epoch, which only a rollback changes.
- **Cost.** The registry has version 3. The summary block has 8 more bytes at its end; an older block counts as before.
- **Tests.** `StaleClientTest.ReleaseOutlastsACleanRestart`; `ClientRegistryTest.SuspensionNeedsNoFurtherSpace`; `ClientSummary.IsUnreliableOnlyAfterAnOverrideThatMayHaveLostCommits`.
