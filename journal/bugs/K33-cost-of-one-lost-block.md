# K33: One lost stamp or map block cost up to 1 GiB of intact data

Found by reviews, all by models. This entry covers maps and stamps, not the torn block of a copied disk.

**Symptom.** With one map block damaged on both targets, 1,020 MiB failed with `EIO`, and `check --repair` freed them. With one
stamp block damaged on a forced target, the rollback made up to 510 MiB lost data.

**Cause.** Nothing else names an extent's owner. Stamps and maps do not overlap: a stamp is a random number for a whole
reservation, chosen before the extent has a disk.

**Options.**

| Option | Result |
|---|---|
| An owner for each extent, beside its stamp | Every first write and trim would lock a block that the hosts of a group share |
| A second map block that hosts lock and journal | Twice the pins and deltas in every first write, and two blocks that a lost journal can leave unequal |
| **The primary adds a mirror to the record that writes the block** | Chosen. Locks, journal and replay are unchanged, and a stored mirror is always current |

**Fix.** Maps and both copies of stamps have [mirrors](../rules/repair.md#mirrors). In a data shard the host writes the mirror first, so no data
exists under a stamp that the mirror lacks, and a resync treats a mirror that arrives alone like its block. A full store creates no
mirror, and unmaps one that an uncommitted record may have created. `check --repair` adds the mirrors of existing blocks.

**Cost.** One more block in each write of a map or stamp block, and one more commit in each refill of a reservation, which runs ahead
of need. Their time was not measured. 20 KiB more of a store for each GiB in use. A required feature in the superblock.

**What remains.** A block and its mirror are neighbours in the store's log until compaction, so damage of both on both targets
costs what one block did before. Mappings that only a lost journal block held are still lost.

**Tests.** test_mirrors.py has the former expected failures. `MirrorTest.*` covers the replay, full stores and older volumes.
