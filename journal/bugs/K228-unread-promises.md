# K228: Unread promises used up a host's memory for clients

Found by the second clients tester, a model.

**How it showed.** 3,000 connections each held a lock and read nothing. The host kept growing, and another disk's cached reads fell from 290 to 68 MiB/s.

**Cause.** The host appended a promise every 50 ms, up to 4 MiB for each connection.

**Fix.** It sends none while its queued output is as the last promise left it. No cost.

**Test.** `test_host_queues_no_promise_behind_an_unread_one`, which failed 4 of 4 times without the fix.
