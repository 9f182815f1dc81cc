# K1670: `force` did not know a spare that was opening its store

Found by a run of `test_late_witness_stops_the_service_until_an_override[host]` on a busy machine.

**Symptom.** The monitors' view was from before a replacement, and the former target ran. `force spare-0`, just after the spare's start, answered `the cluster has no target named spare-0`.

**Cause.** `status` warns of the second process at the spare's first heartbeat, but the monitors hear it in the former target's place only once its logs show the replacement.
Until then, and whenever its last heartbeat was older than four intervals, the leader looked for the name in its view, which lacks it. The command never repeats that refusal.

**Fix.** The leader answers that the spare has yet to open its store, is not heard, or sends no heartbeats, and the command repeats the request for 10 s, as it does for a replaced target.
That also covers a spare whose former target is stopped, which was refused because it reported no shard.

**Cost.** A refusal for these reasons takes 10 s.

**Test.** `tests/faults/test_force_of_a_starting_spare.py` delays the spare's disk, and fails with that message without the fix. The test that showed the bug is unchanged.
