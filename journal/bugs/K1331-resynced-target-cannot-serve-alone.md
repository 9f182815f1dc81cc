# K1331: After a cold start with a blank target, that target could not serve alone

Found by a model tester. The fix of [K924](K924-lost-move-with-a-blank-witness.md) had caused it.

**Symptom.** The monitors and targets rebooted, one target with a new drive, while one host was stopped and the others ran. After the resync, `status` said `redundant`, without a warning. When the other target failed, all writes waited
for `config apply --accept-data-loss`. No spare was used either. Release 0.3.0 continued in both cases.

**Cause.** The blank target was listed in `unrecorded_moves` to make the check wait for all hosts. That list also stops a target's writes, and stays until the check ends. The warning appeared only once a host tried to join.

**Fix.** The list gets an id that no target has, so the check is as strict as before, and no write waits. A new field would have needed a new format. `status` warns during the whole check.

**What remains of K924's cost.** No spare is used during the check, because its move would hide a lost one from the missing hosts. A host that has not joined under release 0.4.0 has no record of the volume,
and cannot be told from a blank one. If most hosts are such, a cold start with a blank target needs `config apply --accept-data-loss`.

Two ways to use a spare were considered. Keeping the earlier `last_move` for the check needs a new format of the monitors' state. Raising `last_move` only at the check's end needs none, but monitors of
release 0.3.0 would end the check without that, and leave the spare's move without witnesses.

**Tests.** `test_resynced_target_serves_alone_while_joins_wait`, and an expected failure for the spare in `tests/known_bugs/test_moved_targets.py`.
