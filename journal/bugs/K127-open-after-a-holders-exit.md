# K127: After a lock holder's exit, opens wait for a live client's writes

- **Found by** the hosts tester, a model. It is a regression from the fix of K12.
- **Symptom.** An open took 4 to 41 s while another client of the exited holder's host zeroed many GiB. Nobody was fenced.
- **Cause.** An open waits for the close of exited clients. A holder's close waits for the started writes of the disk on its host, before it releases the locks.
  Since K214 it also waits for those of ending connections on other disks.
- **Fix.** If the disk has a connected client on that host, a probe waits only for the exited holder's own requests and flush. Two things need the release itself, and wait for it:
  a try-lock that is refused, which is then repeated, and a reopen by the holder's process.
- **Rejected.** Answering the probe early without those two waits gives a false `BUSY`. Waiting only for writes that overlap the lock brings K12 back, since a lock may protect any range.
- **Cost.** Each open sends one more probe, for which it does not wait. A process's further connections to a disk wait for one more round trip. Hosts of an earlier release answer the new probe at once, and still delay the open.
- **Test.** `tests/cluster/test_exited_holders.py`.
