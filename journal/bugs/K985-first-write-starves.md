# K985: A first write starves on hot shared blocks

- **Found by** a model tester, with three scripts.
- **Symptom.** First writes waited 15 to 25 s, until the load ended. So did their host's unlocks, and a dead host was not fenced meanwhile.
- **Causes.**
  1. The master kept one send time for all recalls of a host in an extent, and a disk's map blocks share extents. While any recall was pending, each new one counted as overdue. Readers then passed the writer, and trims were refused.
  2. A host let shared pins pass an overdue upgrade even after the master had refused that request. The next exclusive waiter sends its request only once no shared pin remains, so it never did.
  3. A write dropped the map block's pin between the mapping and its own use, and a queued trim freed the empty extent each time.
  4. The grant of an overdue upgrade served one waiter. 32 writers of one hole took 32 rounds of the lock.
- **Fix.** Each recalled right has its own send time. Shared pins pass only while an exclusive request is unanswered. A write's second attempt downgrades its pin and keeps it, also in `copy_up_block` and `zero_part`. An overdue grant serves all waiters that are ready at once, as any other grant does.
- **Rejected.** A downgrade at the first attempt: each mapping of a block would then wait for the previous write, which slows every burst of first writes.
- **Cost.** 72 bytes for each pending recall. A write that meets no trim takes the same steps as before.
- **Tests.** `OverdueRecallTest` and `UpgradeTest` in `lock_test`; `TrimmedHoleTest` in `disk_test`; `test_first_write_after_a_refused_trim_is_not_passed_without_a_bound`.
  In `TrimmedHoleTest`, up to 45 writes complete during one write. Without the downgrade, 115 to 145 did in five variants, and the sixth did not complete 500 writes in a simulated hour.
