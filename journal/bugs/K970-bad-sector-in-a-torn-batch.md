# K970: After a power cut, a bad sector in a torn batch stops a redundant pair (open)

- **Found by** a model tester of release 0.3.0. Commit 820e8aa1 introduced the wait, to fix [K77](K77-log-cut-at-start.md).
- **Why it is open.** Two histories give the same reads. In one, the batch was torn on this target, left an unreadable sector, and never reached the peer. In the other it was committed, this drive now
  misreads it, and the peer is an old copy from just before. Opening the store is right in the first, and loses saved writes in the second. No floor, marker or host outlives that power cut.
- **Considered, from the code only.** The store could count as torn whatever its readable blocks alone show to be torn. That misses a single block's write, and it trusts the other reads of a drive that is
  failing at that location. So it would widen the loss [K23](README.md), to save the operator one step.
- **Test.** The expected failure `test_bad_sector_of_a_torn_batch_does_not_stop_a_redundant_pair`.
