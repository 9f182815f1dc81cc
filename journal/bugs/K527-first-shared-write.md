# K527: A first write under the shared policy hides an outdated read

- **Found by** the fixer of K526, a model, by reading.
- **Symptom.** A client read a single-writer disk, and the writer overwrote that block. The disk became shared, the client wrote elsewhere, and the disk became single-writer again. The client's write of that block succeeded.
- **Cause.** A first write under the shared policy replaced the client's entries and its barrier by a barrier at the next change of the policy, without checking them.
- **Fix.** That write keeps the revision of an existing barrier, so [K526](K526-policy-round-trip-hides-an-outdated-read.md)'s rule applies to it. Whenever a change of the policy erases a writer, or the host finds that it did during a stop,
  the client's entries so far become *unverified*. The first shared write compares those by content, and after a difference or a read error the client gets a barrier that is passed for good.
  A first takeover during which the disk becomes shared takes the same path; no test reaches that race.
- **Rejected**, without building it: comparing all entries. It would refuse clients whose reads were both made and overwritten under the shared policy.
- **Cost.** That one write waits for up to 16 reads. The host cannot tell when an unverified entry changed, so a change after `--shared` refuses a later takeover too, as it does for a client that has not written.
  The count uses two bytes of the client registry that were always zero.
- **Tests.** `test_first_write_to_a_shared_disk_hides_no_outdated_read`, whose five cases fail without the fix, and `test_writes_under_the_shared_policy_refuse_no_takeover`.
