# K1268: A replaced target had the only intact copy of a block, and could not supply it

Left open by the fix of [K906](K906-damage-after-the-verification.md), and recorded by a model reviewer.

**Symptom.** A block of the remaining target was damaged after its verification, and before the spare had copied it. Reads failed with `EIO` and the resync waited. The intact copy was
reachable only through `force` of the replaced target, which loses every write since its exclusion.

**Cause.** No verification can cover the time until the resync reads the block, which is hours for a large store. A refused target did not open its store, because an opening writes.

**Fix.** A target that the monitors refuse answers `FetchBlocks` from a `ReadOnlyStore`: the ordinary recovery, with its two kinds of rewrite discarded, and without the start that follows it.
While a spare is out of sync, the last attempt of each repair also asks its predecessors. It accepts a copy only if it has the block's keyed checksum, so neither an outdated nor a foreign store can supply wrong data.
The damage is thus repaired as with any excluded target: by starting it.

| Option | Finding |
|---|---|
| Verify again just before the assignment | Rejected by reasoning. It leaves the whole resync uncovered |
| A provisional assignment, in which the replaced target stays a replica | Rejected by reasoning. It needs a third replica in the view, and opens that store for writing |
| Search the store's blocks for the checksum, without an index | Rejected by reasoning. A store of 1 TB has 2^28 blocks and the checksum 32 bits, so one search in 16 would find a wrong block |
| **A recovery in memory, at the first request** | Chosen. It needs no new message or format, and costs a refused target nothing until a block is missing |

**Cost.** While a spare is out of sync, a read of a block without any intact copy can fail one `target_timeout` later for each predecessor whose machine is off; see [K1440](K1440-silent-replaced-target.md).

**Limits.** The view has no address of a replaced node, so the peer takes it from its own file, which may lack a former spare. A block that still has the CRC32C of release 0.1.0 is not repaired this way.

**Test.** `test_replaced_target_supplies_a_block_that_its_peer_cannot_read` also checks that an outdated copy is refused, and that the store stays unchanged.
