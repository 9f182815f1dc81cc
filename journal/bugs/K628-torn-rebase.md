# K628: `qemu-img rebase` of a small busy backing disk succeeded and was torn

- **Found by** the second clients tester, a model.
- **Symptom and cause.** Those of [K590](K590-torn-copy-of-a-small-disk.md), whose list of commands lacked `rebase`.
- **Fix.** `rebase` and `commit` also set the barrier before their first read, at the cost that K590 names.
- **Test.** `ClientTraitsTest.OnlyCommandsThatReadDataAreCopies`.
