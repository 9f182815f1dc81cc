# K181: On real processes no shared request passed a waiter that a dead host blocked

Found by a developer, a model, when a fix of K63 passed its unit test and failed on real processes. It is a regression from the fix of
[K36](K36-readers-pass-without-bound.md).

**Symptom.** While a first write waited for a dead host's lock of a map block, other hosts' requests in that 1,020 MiB waited for the fence too.

**Cause.** Only callbacks that were sent by the waiter's `recall_time` let others pass. That time was read just before the callbacks' own.
The simulated clock stands still between two reads, and the real one does not.

**Fix.** It is read after the callbacks. No cost.

**Test.** test_dead_lock_holder.py.
