# K1220: `--accept-unverified` can show another tenant's data

The remainder of [K34](K34-unstamped-extents.md), recorded by a model reviewer. It is open, because no fix is possible.

**Symptom.** A block of a journal of release 0.1.0 is lost on both targets, or an old release has left a forced joiner half done. The affected extents read as lost. After `check --repair --accept-unverified`, one of them has another disk's bytes.

**Why no fix is possible.** Take two executions of release 0.1.0. In the first, a host overwrites an extent of disk A with some bytes. In the second, it trims that extent, maps it to disk B, and writes the same bytes for B.
That release has no stamps, so only the journal block records the trim and the new mapping. Once it is lost, both executions have the same maps, the same data, and the same change tracking of the extent.
The command must return the bytes in the first, and must not in the second.

| Option | Finding |
|---|---|
| Accept only extents that no log record has changed since the lost block was written | Rejected by reasoning. The journal and the data are in different shards, whose positions have no common order, and a store forgets the changes that both replicas have |
| Accept only extents that no other disk maps | No gain. B's mapping is in the lost block |
| Remove the option | It ends the exposure, but one lost block, or any rollback, then costs every disk all its data of release 0.1.0 |

The default is the safe refusal: the data reads as lost until the operator accepts one disk by name.

**Test.** `test_accepted_data_of_release_0_1_0_is_not_that_of_another_disk` is the expected failure.
