# K66: A healthy VM became stale at a clean restart

- **Found by** the clients tester and the reports tester, both models.
- **Symptom.** After `disk release` and a second restart, the disk's new VM was refused its first write. With a full runtime directory, a clean restart made every client stale.
- **Cause.** The next start opened the disk again for the released client, with its older claim. A record grew by 400 bytes when it was suspended.
- **Fix.** The registry stores the release. The file is allocated for all records to be suspended.
- **Cost.** The registry has version 3.
- **Tests.** `StaleClientTest.ReleaseOutlastsACleanRestart`; `ClientRegistryTest.SuspensionNeedsNoFurtherSpace`.
