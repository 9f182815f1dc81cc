# K82: The host's half of a repair rebuilt whatever it could not read

Found by the metadata tester, a model.

**Symptom.** Read errors or a failover during `check --repair` reverted a growth, added a disk for a free slot, turned a
lost map into zeros, and replaced an intact header.

**Cause.** The host trusted each lost image, read the same blocks several times, and ignored the command's list of
damaged blocks.

**Fix.** All four scripts end at the primary's refusal (K6). For blocks that are lost on every target: the repair of the
catalog stores a listed block as damaged at its first read, so no host changes it from a cached copy later, and ends
with `busy` at any other damaged block. So does a scan (K8). A suspect whose mark a replaced bitmap has cleared still
counts as evidence of lost data. A disk that returns without a name first empties its pool's free list. A rebuilt header
is announced to the disk's hosts.

**Cost.** None.

**Tests.** `UnavailableBlockTest.ARepairThatFindsABitmapDamagedRestoresNoMapAsHoles`,
`ARepairLeavesAHeaderThatItFindsDamagedToTheCaches`, `ARebuiltHeaderEndsTheWritesOfEarlierClients`,
`ADiskThatARepairFindsInAFreeSlotTakesItOffTheFreeList` and `ARepairChangesNoUnavailableBlock` fail without the fix. The
four scripts pass.
