# K1320: The upgrade fails a running VM that has a stale disk from an earlier crash

- **Found by** a model tester, before the release.
- **Symptom.** Under release 0.3.0, a VM survived its host's crash, and only its idle shared CD-ROM became stale. The clean restart of that host with the
  new program made its root disk stale too.
- **Cause.** A token resumes all of its disks or none. The old record still had `was_fenced`, so it looked like a new failure.
- **Fix.** The registry file now has no epoch for a stale attachment, which no release reads. A stale record with an epoch is therefore of 0.3.0, and loses
  `was_fenced` when it is loaded. Ignoring every stale record of the file was rejected: a host can end between a failure and the revocation of its token.
- **Test.** `StaleRecordTest.RevokesItsTokenUnlessThePreviousReleaseHasSavedIt`.
- **Cost.** None. The file's format is unchanged.
