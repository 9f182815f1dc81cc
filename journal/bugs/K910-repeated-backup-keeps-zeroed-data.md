# K910: A repeated incremental backup kept data that had been zeroed

- **Found by** a model tester.
- **Symptom.** A backup failed halfway, and the client then zeroed a range that it had copied. The repeated backup succeeded, but kept that data.
- **Cause.** The range was a hole in the base and in the new snapshot, so the bitmap omitted it. The recipe assumed that its copy still equalled the base.
- **Fix.** The recipe durably lists its ranges before it writes one, and a repetition copies those too. That also covers a rollback between the attempts, which no bitmap can.
  A trim of a whole extent that holds data now always leaves the opaque flag, and a bitmap lists all of such an extent.
- **Rejected.** A mark for each smaller trimmed block. A layer has no other mark than a stored block of zeros, so small trims would free no space on any disk with a snapshot.
  A bitmap can therefore still omit a block that is a hole in both snapshots, which the manual now says.
- **Cost.** A bitmap lists up to 1 MiB of holes for each trimmed extent. The next write to such an extent also writes its map block at once.
- **Test.** `test_repeated_backup_undoes_the_failed_attempt` and `LayerIoTest.ADirtyBitmapKeepsAnExtentThatWasWrittenAndThenTrimmed`.
