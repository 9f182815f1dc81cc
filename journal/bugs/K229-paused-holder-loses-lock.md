# K229: A lock holder that was paused for 45 s got a false `LOCK_LOST`

Found by the second clients tester, a model.

**How it showed.** Up to a quarter of the holders failed after SIGCONT, although their host held the locks throughout.

**Cause.** The socket holds about 28 s of promises. The library gave up at the first empty read, before the host had sent the newer ones.

**Fix.** If a promise ended over 1 s ago and the library has not noticed, its process was paused, and it waits up to 1 s for a current promise.
A first version began that wait only when it read an old promise, and failed 1 of 20 runs on a loaded machine.

**Cost.** After such a pause a real loss is reported up to 1 s later. No call succeeds meanwhile.

**Test.** `test_paused_holder_keeps_its_locks`, which failed 4 of 4 times without the fix.
