# K614: A repeated write was applied if its disk had become single-writer

- **Found by** a tester, a model.
- **Symptom.** A proxy lost the reply to a write of a shared disk, and another client overwrote the range. After `disk set --single-writer`, the repeat replaced that saved data.
- **Cause.** Only the policy at the time of the repeat was tested.
- **Fix.** A connection also compares possible repeats if, at its first request, its client has written but has not taken the disk over since it was shared.
- **Cost.** The needless error of [K518](K518-repeat-detector-refuses-healthy-clients.md) is possible on that connection too.
- **Test.** `test_write_is_not_applied_again_after_a_change_to_single_writer`.
