# K401: A power cut during a failover made all shards wait for `force`

Found by a core tester, a model, and by the seeds 4042170, 4067765, 4073956 and 4074043.

**How it showed.** A primary lost power, and its peer shortly afterwards, with a torn last batch. Both disks were intact, but `status` said `its last batch was torn or damaged` until `force`.

**Cause.** The new primary committed its recovered tail at once, before `StartEpoch` and without the floor, and reported that position. The monitors saved it. The old primary had never
written those records, so it looked like an old copy, and could no longer vouch for the torn batch.

**Fix.** A primary without a peer commits nothing without the floor, unless `StartEpoch` has waited for a tick, without any write, for the space of uncommitted records.
The first version made that exception whenever free segments were short. A second tester then saw the wait in 4 of 64 power cuts of a full store, and in 1 of 195 at 30%.
Hiding the position from the report instead would not survive a restart, because the store recovers it.

**Limit.** If the log is stuck like that, the same power cut still ends in the wait that docs/failures.md describes. `force` then loses nothing.

**Test.** `PowerCutDuringFailover.RaisesNoFloorBeyondThePeer` in `simulation_test` fails without the fix, on the saved position; its power cut tears no batch.
The four seeds showed the wait and pass now, with changed traces. The first tester's script was lost; the second's passed 75 attempts on a full store.

**The limit stays open.** A model reproduced it in the simulator, with a full store of 12 MiB whose blocks are all overwritten while the primary's disk stalls. `FullStoreFailover.PowerCutNeedsNoOverride`
is the expected failure, and reads the saved writes after `force`. Without the exception for a stuck log, none of its 60 power cuts needs `force`, but such a log could then never start its epoch.
