# K23: A damaged last batch was silently dropped as torn

Recorded in the review of old disks, and reproduced by the operator tester, a model.

**Symptom.** After a power cut within 40 ms of a commit, with a blank peer and one flipped bit in that batch, all its saved blocks read as older data.

**Cause.** No position covered the batch, so recovery took it for torn. The monitors then accepted the shorter log, because it reached their floor, which lags.

**Fix.** A start that drops a batch without exact positions records `LogEnd::torn`, which lasts until the shard's next record, and the target reports it. If the peer has
lost its copy, only the hosts can know whether the batch was committed. The monitors therefore accept such a log only while no host is `fencing` or `stopped`, and each active
one has reported. Otherwise the volume waits for `force`, which rolls back and says so. An unreadable last batch is covered by K77.

Keeping the batch was no option: had it really been torn, its blocks would have replaced saved data by errors. A first version also waited if the peer was merely behind a target
that had committed alone (seed 35), although the floors cover those commits.

**Cost.** A power cut that really tears a batch and also destroys the peer's disk now needs `force`. The simulated operator forces in that case.

**Open.** A last batch whose header was overwritten beyond recognition looks like one that was never started. So does the last segment if both copies of its
first header are, which loses all of its batches above the floor. `test_erased_last_header_is_noticed` in `tests/known_bugs` shows both.

**Test.** `DamagedLastBatch.WaitsForAnOverrideIfNoHostRemembersTheCommit` fails without the report.
