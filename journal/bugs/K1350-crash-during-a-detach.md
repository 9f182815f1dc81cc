# K1350: A crash during `detach --migrated` or `--saved` defeats its repetition

- **Found by** a model, as a lead from reading the code.
- **Symptom.** The host crashed during the detach. The libvirt hook's retry succeeded, but the migrated VM was stale, or its saved image was refused, although no write was lost.
- **Cause.** The detach saved the attachment as stale before it had changed the header, and a stale attachment detaches without an effect. With several disks, a finished one also
  counted as lost, which revoked the others.
- **Fix.** The token file first records that the token is ending. Such a token admits no client, so its disks need not resume together. Each record stays resumable until its header shows the detach.
  The mark is the largest `min_start_time`, so the format is unchanged, and release 0.3.0 also refuses the alias.
- **Not covered.** A fence during the detach, a shared disk, and a detach that names disks still leave the attachment stale. The hook names none.
- **Cost.** One more write of the token file, which is in memory.
- **Test.** `test_detach_can_be_repeated_after_a_crash`.
