# K82: A repair freed the evidence of a map that it had not restored

Found by a new random test, `RandomReadErrorTest`, in 3 of its first 209 seeds.

**Symptom.** A saved block read as zeros after a second repair, which had reported its map as restored without lost
data.

**Cause.** The first repair skipped the map because its version had changed, which it took for a deletion. A fence had
marked the block again instead. The repair still zeroed and freed the leaked extents, so the second one found no data
without a mapping.

**Fix.** A map block that has changed and is still damaged ends the repair with `busy`, before any extent is freed.

**Cost.** None.

**Tests.** `UnavailableBlockTest.AMapThatIsLostAgainDuringItsRepairKeepsTheEvidenceOfItsData` fails without the fix.
`RandomReadErrorTest` starts and ends read errors of the metadata shard under writes, trims, creations, deletions,
failovers, fences and repairs. With unavailable blocks it allows no loss and no leak, and passed 300 seeds. With blocks
that are corrupt on every target for a while it allows only errors, and passed 1,600.
