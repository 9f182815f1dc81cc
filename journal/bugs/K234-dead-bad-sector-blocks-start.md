# K234: A bad sector in dead data kept the store closed after a torn batch

Found by the storage tester of the log's end marker, a model. A regression from the fix of K211.

**How it showed.** A power cut tore the last batch, and one sector of overwritten data, 120 blocks earlier, was unreadable. The store never opened.

**Cause.** With a started batch at the end, every unreadable block that the replay had seen raised a doubt. In a cold start no position excuses one.

**Fix.** Blocks before the end of the replayed log do not count. Nor do those of the torn batch's last segment that lie beyond its end marker and parity.

If the batch's description is torn, its header gives its length.

**Cost.** None.

**What remains, and why.** An unreadable block within the torn batch makes the store wait, unless a peer or exact positions end the doubt. A failing disk can also return
this for a committed batch, and return it intact later. Dropping the batch would then revert saved writes, which is [K77](K77-log-cut-at-start.md). Nothing that is readable tells the two apart in general,
so only waiting loses nothing in both. The same holds behind a batch that spans segments and has lost its description.
`test_bad_sector_of_a_torn_batch_does_not_block_a_cold_start` in `tests/known_bugs` shows the wait.

**Tests.** `EndMarkerTest.UnreadableBlocksOutsideATornBatchNeedNoPeer` and `HeaderOfATornDescriptionTellsWhichBlocksAreOutside`, and `UnreadableDataOfTheLastBatchIsNotTakenForTorn` for the other side, in `store_test`.
