# K127: After a lock holder's exit, opens wait for a live client's writes

**Open.**

- **Found by** the hosts tester, a model. It is a regression from the fix of K12.
- **Symptom.** An open took 4 to 41 s while another client of the exited holder's host zeroed many GiB. Nobody was fenced.
- **Cause.** An open waits for the close of exited clients. A holder's close waits for the started writes of the disk on its host, before it releases the locks.
  Since K214 it also waits for those of ending connections on other disks.
- **Options.** Both were judged by reading; neither was built.
  - Answer the probe after the holder's own flush. Then a process that opens the disk after the holder's exit can find its lock still taken, whenever another client of that host
    is writing. That false `BUSY` needs less than the stall does. A process that closes and reopens would also keep its old state as a client.
  - Wait only for writes that overlap the lock. Locks are advisory and may protect any range, so that brings K12 back.
- **What a fix needs.** The first option, with a try-lock that waits for the pending releases of exited holders, and a reopen that waits for its own process.
- **Test.** `tests/known_bugs/test_slow_opens.py`, an expected failure.
