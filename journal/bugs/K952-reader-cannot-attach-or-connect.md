# K952: One backing store under two disks cannot start, and a long snapshot name cannot be attached

- **Found by** a model tester.
- **Symptom.** A domain whose two overlays had one backing store failed to start. `attach --read-only` refused a snapshot with more than 255 bytes in
  `DISK@SNAPSHOT`.
- **Cause.** Every attachment had one connection, although that rule only keeps two writers apart. The attach validated a snapshot's name as that of a
  disk.
- **Fix.** A read-only attachment accepts any number of connections. The attach also accepts what `parse_snapshot_name` does.
- **Test.** `test_reader_has_several_connections`, `test_snapshot_with_the_longest_names_is_attached`.
- **Cost.** None.
