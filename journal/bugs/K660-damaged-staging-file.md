# K660: A damaged staging file blocked the resync of the metadata

The remainder of [K561](K561-staging-file-read-once.md) and [K622](K622-torn-staging-file-blocks-a-new-store.md), recorded by a model.

- **Symptom.** A target had an empty metadata shard, and its file `metadata.staged` had a wrong checksum. The metadata kept one copy until the operator removed the file, although the peer served.
- **Cause.** The file may be the only metadata, and its damage a misread, so it was read again without an end.
- **Fix.** The rule for a damaged store now holds for this file. It is ignored once five consecutive reads have returned the same bytes, and a running primary has tried to resync the shard since the previous read.
  The file stays, so a start with an empty shard reads it again.
- **Cost.** If the drive misreads it in the same way for 4 s, and the peer is then lost before the metadata is copied, the target must be restarted before `force` to use the file.
- **Limit.** A file with lasting read errors still makes the shard wait, like a store with such errors (K73).
- **Test.** `test_damaged_staging_file_is_ignored_once_the_peer_serves` was the expected failure. Its second case checks that the target waits without its peer.
