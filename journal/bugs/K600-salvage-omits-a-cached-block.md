# K600: A salvage export did not list a given-up block that its host cached

Found by a model that tested the operator's tools, at commit a0af5dc.

**How it showed.** One target's disk was replaced, and a data block of the other was corrupt. `check --repair --allow-degraded` gave the block up, and named
`disk export --salvage` as the way to find its disk offset. That export listed nothing, and its image was correct. Every other host got `EIO` for the block.

**Cause.** The export read only through the host's cache, which still had the block.

**Fix.** After each successful read, a salvage export sends `TransferVerify`. The host fetches the same blocks from the primary under its shared lock, except those
with an uncommitted write, and discards the data. The export lists each block that fails as `unreadable on the targets`, and the image keeps the cached data, so the operator can write it back.

Two simpler designs were rejected by reading. A read past the cache would export zeros although an intact copy exists. A direct read recalls the host's lock, which endangers that copy.

**Cost.** A salvage export reads the data from the primary once more. A host of an earlier release closes the connection at the new command.
The repair still restores only metadata from caches.

**Test.** `test_export_lists_a_given_up_block_that_its_host_caches`. Without the fix the export lists nothing.
