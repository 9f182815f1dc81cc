# K1722: A staging file with an unaligned size aborted its target

- **Found by** a model tester of the fix of K660.
- **Symptom.** With an empty metadata shard and a `metadata.staged` of 8,209 bytes, the target failed an alignment check at each start.
- **Cause.** `read_staging_file` read the file's whole size with direct I/O.
- **Fix.** It reads only the whole blocks. The checksum then decides, as for any other damage.
- **Test.** `test_damaged_staging_file_is_ignored_once_the_peer_serves`, with that size.
