# K1440: Each failed repair waited for a replaced target whose machine was off

Found by a model tester, in the fix of [K1268](K1268-damage-after-a-spares-assignment.md), which no release has.

**Symptom.** The spare was out of sync, the replaced target was paused, and 100 extents each had a block without an intact copy. `scrub` took 20 s instead of 2.6, and `check` over 100 s instead of 33.

**Cause.** The last attempt of every repair waited `target_timeout` for the replaced target, and held one of the shard's eight repair slots meanwhile.

**Fix.** After a timeout, the shard does not ask that target for five times as long. A refused connection costs no time, so it starts no such pause.

**Cost.** A replaced target that has been silent, or whose recovery has outlasted a fetch, supplies its first block up to 3.5 s later.

**Test.** `test_repairs_do_not_each_wait_for_a_silent_replaced_target` counts the connections.
