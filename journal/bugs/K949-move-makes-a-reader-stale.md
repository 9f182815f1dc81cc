# K949: A move made the reader of a crashed host stale

- **Found by** a model tester.
- **Symptom.** A disk moved while the host of its read-only attachment was down after a crash. The attachment then found no disk in its pair.
- **Cause.** A move waits for the host of an owner, which the header names. Nothing in the volume named a reader's host.
- **Fix.** A host lists its readers' disks in its reservation block while it runs, under keys that only a move tests. The move is refused as for an owner, until the host returns or `host fence` revokes it.
- **A second cause.** The new test failed once, with the reader refused. A reader resumed only after a drain of the crash log, which the move's fence can prevent. It has no write to lose, so it no longer needs one.
- **Rejected.** Letting the reader follow its disk. A settled move leaves no identity in the destination, so the reader could not tell its disk from a new one of that name.
- **Cost.** The first reader of a disk on a host, and the last detach, each add one block to a commit that they already cause. The keys take only free space of that block, which has 500. Release 0.3.0 ignores them. A move reads each host's block twice.
  The attach does not wait for that commit, so a crash just after it still permits the move.
- **Test.** `test_disk_of_a_crashed_reader_moves_only_after_its_detach_or_fence`.
