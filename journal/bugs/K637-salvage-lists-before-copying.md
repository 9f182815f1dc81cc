# K637: A salvage export delayed its copy to list the cached blocks

Found by a model that tested the operator's tools.

**How it showed.** A disk of 32 MiB was corrupt on the targets and intact in a host's cache. `disk export --salvage` had no image after 70 s, while the cache had the only copy.

**Cause.** Since [K600](K600-salvage-omits-a-cached-block.md), each worker verified its piece on the targets, with one failing read for each block, before it copied the next.

**Fix.** The export copies everything, lists the zeroed ranges and commits the image. Only then does it verify the pieces.

**Cost.** 16 bytes of memory for each piece. An export that fails during the verification leaves its complete image, and its error says so. The verification itself is as slow as before.

**Test.** `test_salvage_commits_the_image_before_it_lists_cached_ranges` interrupts the export once the image has its name. It fails without the fix.
