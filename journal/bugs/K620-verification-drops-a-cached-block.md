# K620: The verification before a format dropped the last intact copy of a block

Found by a tester (a model), on the real programs.

**How it showed.** A saved block was corrupt on the serving target's disk and intact in its cache. Its peer started with a truncated store. The block then failed with `EIO`, and no copy was left.

**Cause.** The verification of [K451](K451-misread-store-is-formatted.md) dropped the cached blocks in order to read the disk.

**Fix.** It reads each extent through the cache first, and rewrites from that copy each block that is corrupt on the disk. The next round verifies the new copy.
Counting a cached block as intact would be simpler, but an eviction after the format would lose it.

**Cost.** The verification reads uncached extents twice. The delay of the format was not measured.

**Not covered.** A scrub and the verification before a full copy drop cached blocks in the same way, in `find_corrupt_blocks`, and repair only from the peer. That was neither tested nor changed.

**Test.** `test_verification_before_a_format_keeps_a_cached_block` fails without the fix.
