# K232: A damaged tail was committed unread if the peer started later

Found by the storage tester of the log's end marker, a model.

**How it showed.** Both targets were killed, one bit flipped in an unacknowledged record of the primary, and the backup started 3 s later. As in K219, saved writes failed with `EIO` on both targets.

**Cause.** Only a peer's answer started the verification. A proven target excluded a silent peer, and committed its whole log.

**Fix.** While the peer is silent, a restarted target reads its records above the commit mark and the floor. It neither excludes the peer nor offers itself for promotion until they are intact,
or the peer has answered. A backup that has just lost its session skips this, so a failover takes no longer.

**Cost.** A restart reads those records once. If one is damaged and the peer never returns, the shard needs `force`, where one block used to fail.

**Tests.** `DamagedTail.WaitsForAPeerThatStartsLater` and `DamagedTail.DoesNotDelayAnIntactLogWithoutItsPeer` in `replication_test`.
