# K560: A store that is zeroed under its running target is not replaced

Confirmed on real processes by a developer, a model. It is open, and loses no data.

**How it showed.** A store was filled with zeros while its target ran, idle or under writes. The target exited as documented, but its next start exited too, with `it holds unknown data`.
After the store was zeroed again, as that error says, the pair became redundant.

**Cause.** The target notices the loss within about a second, and writes its log until then. The store is thus not blank, and has no superblock. If a checkpoint root is among those writes, the target waits with `lost both superblocks` instead.

**Why it stays.** No fix was built. The program that overwrote the superblocks may have stored data of its own, and a tenant's block in the log can have any bytes, so the target cannot tell that the remaining data is its own.
A format would destroy the other program's data. A read of the superblocks before each write of the log would only shorten the interval.

**Test.** `StoreReplacement.NeedsNoOperatorAfterAStoreInUseIsZeroed` is the expected failure.

The device identity of 0.3.0 does not close it: another program's data on the registered device must not be formatted either.
