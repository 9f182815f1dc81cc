# K1224: A joiner gave up intact blocks during the conversion of its checksums

Left open by the fix of [K485](K485-read-errors-lose-a-joiners-stamps.md), and recorded by a model reviewer.

**Symptom.** A joiner could not read its stamps after an upgrade, and stored blocks as lost that equalled the source's. If it was forced before the copy had replaced them, they failed with `EIO`.

**Cause.** It compared its checksums with the source's, although either could still have the key or the CRC32C of an earlier format.

**Fix.** A source lists no checksums until its conversion has tried every block. A joiner that is not converted fetches the blocks that seem to differ, and checks that data against its own checksums.
It reads nothing for that, because its reads are what has failed. The source's copy replaces a block that matches only by its CRC32C.

| Option | Finding |
|---|---|
| Both sides wait for their conversions | Rejected by reasoning. The joiner's conversion skips the blocks that it cannot read for 10 s, and a wait for those would never end on a bad sector |
| Always fetch the data | Rejected by reasoning. It needs no wait, but sends each rewritten extent twice also outside a conversion |
| The reply names the kind of each checksum | Rejected by reasoning. It needs a new wire version, which the upgrade has not yet finalized when the conversion runs |

**Cost.** Only if stamps cannot be compared during a conversion: the resync waits for the source's conversion, and an unconverted joiner receives the rewritten extents twice.

**Test.** `UnknownStampsDuringAConversion`, for a conversion on either side.
