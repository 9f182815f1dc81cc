# K0: The repair tests assumed that their disk has id 1

Found by a failed run of `.ci/run` on 3321fdc, in one of four runs of its cluster stage.

**How it showed.** `test_repair_restores_blocks_from_the_cache_of_a_host` failed with "target-0 has no such block".

**Cause.** The test was wrong, not the product. A disk's slot comes from the pool of the host that creates it, and
hosts get their ids in the order of their first joins. If host-1 joined first, the first disk had id 2. The tests of
a lost header, of a repair from the cache and of a lost reservation then searched the store for a block that did not
exist, or damaged the header of another disk. No other test names an id.

**Fix.** The tests ask `disk list --json` for the id. Their assertions are unchanged.

**Test.** With the disks created through the second host, the old form of these tests failed and the new form passed.
