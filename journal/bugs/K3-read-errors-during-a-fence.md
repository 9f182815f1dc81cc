# K3: Read errors during a fence overwrote intact metadata

Found by the history and replication testers, both models.

**Symptom.** Three seconds of read errors on the only running target, while a host was fenced, lost all 8 disks. The
resync then copied the loss to the peer.

**Cause.** Every failed read counted as a lost block. The unreadable ring made the replay truncated, and the scan that
follows overwrote each unreadable block with a lost image.

**Fix.** A read has three results. An attempt of the replay applies what it can read, and computes its marks. If a mark
is for an unavailable block, or is needed because a journal block is unavailable, it writes no mark and starts again
after 500 ms. A block that the host has provably released needs no mark, so it causes no wait. `status` and the event
`replay_waiting` name the wait. `check --repair --allow-degraded` ends it: the primary then takes the unavailable blocks
of each waiting fence as lost. I rejected completing the fence with a stored note of the pending replay: the host's
locks would pass on, so every later reader would have to know that note.

**Cost.** A fence can wait without limit while a target is absent or its reads fail, and so does whatever waits for that
host's locks. After a failover or a rollback that is all metadata. One flipped bit in a needed block of a degraded pair
is enough, where it used to cost up to 1,020 MiB of a disk.

**Tests.** `UnavailableBlockTest.AFenceWaitsForTheEndOfReadErrors` and two more `AFenceWaits*` tests abort without the
fix. `AbandonedBlockTest.AFenceThatWaitsCompletes` covers the way out, and
`test_fence_waits_for_a_journal_block_that_the_peer_may_have` both on real processes. Both testers' scripts pass.

A resync also waits for an unreadable block. No host rewrites the ring of a host without an epoch, so `--allow-degraded`
makes the primary unmap such a block: `test_degraded_repair_lets_a_resync_pass_an_unreadable_block`.
