# K39: One client's waiting application locks stalled the volume

Found by the stress tester and the clients tester, both models.

**How it showed.** 8,192 waiters behind 8,192 holders stalled other hosts' writes for 18 to 31 s. Closing 32,768 waiters
got a target excluded.

**Cause.** Every 50 ms the master visited each pair of a holder and a waiter, and each release examined every waiter
that it had conflicted with.

**Fix.** The locks of a resource are indexed by host, so one conflict settles a pair of hosts, and the result is kept until
the resource changes. Releases only record their range; one pass at the loop's batching point serves the waiters.
The search for an earlier waiter skips the later ones of the same offset.

I rejected a limit for each host, because one tenant could then use up its neighbours' locks. A search can still be linear
in the locks that begin just before its range, so ranges chosen for that purpose remain slow.

**Test.** `AdvisoryMasterTest.ReportsAndCancelsManyWaitersOfManyHolders`, which had not ended after 90 s before the fix.
