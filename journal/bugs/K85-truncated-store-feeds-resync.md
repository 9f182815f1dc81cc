# K85: A truncated store feeds a resync, which destroys the peer's intact data

Found by the overrides tester, a model. The core and operator testers, also models, found the same with a drained peer (K109).

**How it showed.** The only in-sync store was truncated under its running target. The peer's resync replaced its older, intact metadata with lost blocks, and the disk was gone.

**Cause.** The source sent every block that it could not read as lost.

**Fix.** A resync never sends an unreadable block as lost ([K5](K5-resync-gives-up-unreadable-block.md)). In a truncated or overwritten store, a checksum mismatch counts as
unreadable too, because later writes turn the missing part into zeros. The target keeps running, so the peer receives what is still intact or cached, and a drain is
still cancelled for that. `status` says to stop it and force the peer if the resync waits.

**Cost.** None. An overwritten store is noticed only by its superblocks, within a second; until then its mismatches count as corruption.

**Test.** `test_truncated_store_destroys_nothing_on_its_peer` in `tests/cluster/test_store_loss.py`.
