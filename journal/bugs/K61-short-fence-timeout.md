# K61: A fence_timeout below 200 ms fenced healthy hosts

Found by the stress tester and the cache tester, both models.

**How it showed.** With `fence_timeout = 120ms`, a host that waited for a slow read or held an application lock was fenced.

**Cause.** A host reports its progress in pings, which had a fixed interval of 200 ms.

**Fix.** The interval is at most a third of `fence_timeout`. Refusing such values would have broken accepted configurations. No cost at the default.

**Test.** `ShortCut.AShortFenceTimeoutReportsNoHolderThatWaitsForACommit`.
