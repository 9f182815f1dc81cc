# K223: A released client's record kept the former name of its disk

- **Found by** the clients tester, a model.
- **Symptom.** After `disk release`, a rename and a hot-plug under the new name, a clean restart no longer reserved the disk, so it could be deleted. After a crash,
  the stale VM was served by a new disk of that name.
- **Cause.** Only a new record got the checksum of the name. A released record survives a rename.
- **Fix.** Every open sets it.
- **Cost.** None.
- **Test.** `StaleClientTest.RecordFollowsTheNewNameOfAReleasedDisk`.
