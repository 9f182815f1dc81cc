# K526: A change to the shared policy and back hid an outdated read

- **Found by** the tester of the fix of [K468](K468-shared-writer-skips-the-read-check.md), a model.
- **Symptom.** A VM that had written to a shared disk read a block under single-writer, and an older VM overwrote it. After `disk set --shared` and `--single-writer`, the first VM's write of that block succeeded.
- **Cause.** The shared policy deferred every barrier again, also a passed one. And a deferred barrier had no revision, so a suspended client missed a whole single-writer period.
- **Fix.** A deferred barrier keeps the last revision that the client's host has checked. If the header has both a later grant and a later erased writer, the barrier is passed for good.
  While the header names the client itself, its barrier moves past its own grants.
- **Cost.** Such a client can take the disk over only as a new process. The header does not tell under which policy an earlier grant was made, so a client can also be refused
  if its host was stopped during both a change to shared and another client's write after it. The client registry has new values of the barrier, which earlier programs take as never passed.
- **Later fixes.** [K527](K527-first-shared-write.md), and [K528](K528-policy-round-trip-refuses-a-writer.md), which ended the refusal after a stop.
- **Tests.** `tests/cluster/test_policy_changes.py`: `test_later_revisions_do_not_hide_an_outdated_read`, and the next test for the takeovers that must succeed.
