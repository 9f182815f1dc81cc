# K1242: A broken connection of a shared disk, or a late restore, is refused (open)

- **Found by** a model, from the code.
- **Symptom.** The attachment of a shared disk becomes stale when a connection that has written ends without `NBD_CMD_DISC`. A restore is refused after 64 later saves, or if its token has saved the disk twice.
- **The connection.** Two histories have the same bytes and the same close. In one, a direct client has its reply. In the other, a proxy has read the reply and lost its client, which repeats the write over a newer one.
  Serving both is [K1266](K1266-proxy-discards-a-reply.md) without a restart, so both are refused. The library is exempt since [K951](K951-orderly-close-makes-a-client-stale.md).
  An exemption for a killed QEMU was considered. It could have served NBD clients of its own, and its VM is gone anyway.
- **The restore.** After two saves, the token names two states of the disk, and `attach --after` cannot tell which one the memory has. The 64 tokens are what the disk's header holds, so more need a new format.
- **Test.** The expected failure `test_writer_of_a_shared_disk_reconnects_after_a_broken_connection`.
