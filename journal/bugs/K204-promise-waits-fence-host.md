# K204: Lock holders that exited with a forked child got their host fenced

Found by the second clients tester, a model. It is K147 with another trigger.

**How it showed.** Six such holders exited 0.5 s apart while another host opened their disks. Their host was fenced for "no progress".

**Cause.** Each open's probe waited up to 1 s for a holder's promise to end. A host denied progress while any probe was unanswered and it had no request at a primary. The fix of K147 had excused only one of the waits.

**Fix.** An unanswered probe alone no longer denies progress, because everything that it waits for is a primary or has a timeout. It still does if the host cannot reach a primary. This replaces the fix of K147, whose wait also excused unanswered recalls.

**Test.** `SlowProbe.MakesItsHostAwaitedButNotUnresponsive`, which fails without the fix.
