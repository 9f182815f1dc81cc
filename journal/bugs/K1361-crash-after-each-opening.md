# K1361: A target that crashed after each opening was never replaced

Suspected by a model tester after the fix of [K1330](K1330-crashing-target-is-never-replaced.md), and reproduced in the simulator.

**Symptom.** A target opened its store, and crashed before its resync. With `spare_delay = 2s`, the spare was still unused after 30 such starts.

**Cause.** The end of each opening counted as progress, and began `spare_delay` again. It also gave the next process the time for its opening. The first moment of a resync counted too.

**Fix.** Only one process gets any of these, until a shard has become in sync, or a resync has lasted for a second.

**Cost.** A target that is restarted before its resync has begun can be replaced during its second opening.

**Limit.** A target that crashes after more than a second of each resync still postpones its spare. Such a resync continues from its cursor.

**Test.** `ScriptedSpares.ReplaceATargetThatCrashesAfterEachOpening`.
