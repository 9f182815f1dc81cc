# K1321: A crash of the source's host process fails a migrated VM that reads

- **Found by** a model tester, before the release.
- **Symptom.** The source's host crashed before the handover, restarted, and resumed the owner with every write. A successor that had sent a read or a
  flush meanwhile was stale. In release 0.3.0, only a flush or a write had that effect.
- **Cause.** Such a request probes the owner's host, so it waits for the end of the crashed epoch. It then tested the owner's claim at once, just before
  the new process took that claim again.
- **Fix.** `DiskAttachment::commit_predecessor_writes` repeats the test for 3 s. A resumed owner has lost no acknowledged write, so the result is that of a
  later request.
- **Test.** `test_migration_survives_a_crash_of_the_source`.
- **Cost.** The successor of an owner that is really lost fails 3 s later. An owner that resumes even later still makes such a successor stale.
