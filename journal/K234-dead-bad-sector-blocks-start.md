# K234: A bad sector in dead data kept the store closed after a torn batch

Found by the storage tester of the log's end marker, a model. A regression from the fix of K211.

**How it showed.** A power cut tore the last batch, and one sector of overwritten data, 120 blocks earlier, was unreadable. The store never opened.

**Cause.** With a started batch at the end, every unreadable block that the replay had seen raised a doubt. In a cold start no position excuses one.

**Fix.** Blocks before the end of the replayed log do not count. Nor do those of the torn batch's last segment that lie beyond its end marker and parity.

**Cost.** None. An unreadable block within the torn batch still makes the store wait. So does one anywhere behind it in its segment, if the batch's description is lost and its length therefore unknown.

**Tests.** `EndMarkerTest.UnreadableBlocksOutsideATornBatchNeedNoPeer`, and `UnreadableDataOfTheLastBatchIsNotTakenForTorn` for the other side, in `store_test`.
