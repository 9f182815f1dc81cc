# K103: At a clean stop, a lock passed on before the holder's other connection had finished

- **Found by** the connectors tester, a model.
- **Symptom.** Write-zeroes of a live holder's second connection replaced the next holder's saved write.
- **Cause.** That of K12: a close waited only for its own connection's operations.
- **Fix.** That of K12, which waits for the started modifications of every connection, closed or not.
- **Cost.** See K12.
- **Test.** `LockRelease.WaitsForTheStartedWriteOfAnotherConnection`, whose other connection is open.
- **Rerun.** The tester's script resumes its paused third host only after the next grant. That grant now waits for the writes, so this host is fenced; the data is right.
