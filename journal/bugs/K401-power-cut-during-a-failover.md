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

**The limit is closed.** The exception committed the tail without telling anybody, so after the power cut the survivor's commit mark could mean two things: a joint commit, which makes the
shorter peer an old copy, or its own. The selection rule already had the answer: a peer that lacks only what the floor covers has lost nothing. So the blocked primary now saves a floor
at the end of its durable tail, and commits only then. A floor request names the primary's epoch beside the position, which can be of an earlier one. No commit of a sole target lacks a floor now.

| Option | Verdict |
|---|---|
| Reserve log space for `StartEpoch` | Not built. It queues behind the tail's records that wait for space, so those would have to be dropped too |
| A floor for every tail | Not built. It ends the excluded peer's chance to take over (K63) when the survivor's drive stalls before its first write |
| A floor for a tail that blocks `StartEpoch` | Chosen. It costs one round trip to the monitors, in that case only |

An earlier primary can have left a higher floor of the same epoch on a minority. Its LSN would have covered the new epoch's first records, so an answer counts only up to the requested position.
`models/tail_floor.pml` has 41,864 states, and its variant `COMMIT_WITHOUT_FLOOR` is this bug. The test now passes all 60 power cuts, with and without a link to the monitors.
