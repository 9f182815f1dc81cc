# K934: After a fence during a clean stop, an attachment resumes as after a clean one

- **Found by** a model tester.
- **Symptom.** A host lost its links, got SIGTERM, and was fenced. After its start a successor overwrote the source's saved writes, and an attachment of a shared disk resumed too.
- **Cause.** The stop recorded the attachment as cleanly suspended before its reservation had committed. An abandoned stop, or a crash at that point, did the same.
- **Fix.** The record counts as fenced until that commit has succeeded. A successor now writes only after a handover in any case ([ownership](../ownership.md)).
- **Test.** `test_shared_disk_does_not_resume_after_a_stop_without_a_reservation`.
- **Cost.** A stop that cannot commit makes the attachments of shared disks stale. No format changes.
