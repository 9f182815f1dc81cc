# K70: `ENOSPC` in a reserved range, and after small trims

Found by the cache tester and an earlier tester, both models.

## A reserved range

**Symptom.** With a volume of exactly the stores' capacity, the write of the last free MiB failed while other hosts
overwrote their disks.

**Cause.** Overwrites take credit too, and shards granted it down to the last 128 blocks. A write on another shard needs
up to 256 at once.

**Fix.** No credit is granted, and all is recalled, while fewer than 512 blocks are available.

**Cost.** Hosts write through in the last 2 MiB of a store, instead of the last 512 KiB.

**Tests.** `CreditWatermark.CreditNeverTakesTheLastExtentOfAStore` fails without the fix. The tester's script had no
failure in 66 passes.
