# K438: A prolonged stop made an idle, flushed VM stale

Found by a tester, a model. It is a regression from the fix of [K93](K93-abandoned-clean-stop.md).

**How it showed.** A host was cut off for 70 s and got one SIGTERM. When the link returned, it learned of its fence, and its idle VM was stale. With the former limit of 60 s that VM had continued.

**Cause.** The host waited for its clients, and the end of the epoch then marked every open one as stale.

**Fix.** A fence abandons a stop that has passed its timeout, exactly as that timeout did: the clients that lose nothing are suspended, and the process exits with status 1 before any request fails.
The next process still refuses them after `host fence`, a rollback, or another host's open.

**Cost.** None.

**Test.** `test_client_survives_a_stop_that_outlasts_shutdown_timeout` has such a host, and fails without the fix.
