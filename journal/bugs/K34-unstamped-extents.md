# K34: Data of release 0.1.0 can show another disk's bytes

Found by reviews, and shown on real processes by developers, all models. Release 0.1.0 had neither stamps nor write intents.

## A forced joiner

**Symptom.** A target fell behind under 0.1.0, where a new disk then took a deleted one's extents. After the upgrade it received the metadata,
its source died, and it was forced. The new disk showed the deleted one's data.

**Cause.** Both copies of those extents' stamps are zero, which a rollback takes for equal.

| Option | Why not |
|---|---|
| Zero stamps prove nothing, so their extents become lost data | Every rollback, also of a consistent copy, would lose all data of 0.1.0 |
| Hosts stamp the old extents at their first start | The resync starts before any host, and a stamp that is forwarded later drops no old data |

**Fix.** The source knows which extents were rewritten completely since the joiner's log, and only those can have a new owner. If that
log has no record of a quota, which came with the stamps, order replaces the stamps: the data shards drop those extents, then the metadata is
copied, then the data. Neither version of the metadata ever meets the other's data.

**Cost.** Such a joiner, if it is forced during its resync, has zeros also in an extent whose blocks were all overwritten by its own disk. Its data
waits for its metadata. One flag in a message between the targets.

**Test.** `test_forced_copy_from_before_the_upgrade_shows_no_deleted_disk`.

## A lost journal, or a half-done resync

A block of a 0.1.0 journal is lost on both targets at the upgrade, or an earlier release has left a resync half done and that joiner is forced.

In one execution a host overwrites an extent of disk A. In another it trims the extent, maps it to disk B and writes the same bytes there. Only the lost
journal block tells them apart, and the first needs the data while the second forbids it. Any mapped extent of any disk can be the one, so an error in both
executions would lose the whole volume for one block. The same holds for the half-done resync: the source that knew the rewritten extents is gone.

**Fix.** The error is reversible. Each mapping of an unstamped extent gets the flag of lost data but keeps its extent, until the operator accepts the disk.
A flag in the header would vanish with a rebuilt header. The order of the resync stays, because it makes the acceptance safe in the usual case.
Refusing to upgrade an unreplayed journal or an out-of-sync pair was not built: the old release can neither restore a lost journal block nor replace a lost source,
and the refusal would lock out the intact clusters that the new release recovers.

**Cost.** After every rollback, each disk with data of 0.1.0 needs the operator. `tests/faults/test_old_releases.py` has both cases.
