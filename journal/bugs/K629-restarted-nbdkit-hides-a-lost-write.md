# K629: A restart of `nbdkit -f` hid a lost write

- **Found by** the second clients tester, a model.
- **Symptom.** That of [K592](K592-restarted-daemon-hides-a-lost-write.md), with the `nbd` plugin.
- **Cause.** No list of programs named nbdkit, and with `-f` it does not fork.
- **Fix and cost.** It is write-through, so each of its writes waits for a commit.
- **Test.** `ClientTraitsTest.OnlyProgramsThatExportADiskAreBlockServers`.
