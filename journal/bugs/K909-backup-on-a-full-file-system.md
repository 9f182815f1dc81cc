# K909: The manual's incremental backup succeeded on a full file system

- **Found by** a model tester.
- **Symptom.** The recipe exited with 0 and deleted its base, but the copy was outdated.
- **Cause.** `nbdinfo --map` ignores errors of its output, so the file of changes was empty. The recipe also ignored a short `os.pwrite`.
- **Fix.** It reads the bitmap through a pipe, as JSON, and writes through Python's buffered files, which raise every error.
- **Cost.** None.
- **Test.** `test_incremental_backup_fails_without_space`.
