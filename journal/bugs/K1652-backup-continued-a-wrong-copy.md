# K1652: The guide's incremental backup continued a wrong copy

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a full backup had failed, or an incremental one whose base was deleted, the next incremental backup succeeded. Its copy differed from the snapshot, and so did each later one.
- **Cause.** The guide's scripts took the existence of a snapshot as proof that the copy has its content.
- **Fix.** The file `vm-1.base` names the copy's snapshot. It is written after the copy is durable, and an incremental backup requires it.
- **Cost.** A copy from the former scripts needs a full backup.
- **Tests.** `tests/cluster/test_backup_base.py`.
