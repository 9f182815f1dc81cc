# K581: `wait` and `target drain` accept a target whose reads all fail

Found by the operator tester, a model.

**How it showed.** Every read of one store failed, and its peer supplied the blocks. `wait` and the drain of that peer succeeded, and clients then got `EIO`.

**Cause.** Read errors caused only a warning.

**Fix.** The target reports whether its periodic read of the superblocks has failed for both copies. Then `status` says `degraded`, `wait` waits, and the peer's drain is refused, or does not report success if it has begun. `recent_read_error_count` was rejected as the signal: it stays for 15 s after one repaired sector.

**Cost and limits.** One more field in the heartbeat. The report lags by up to a second. A disk that still reads a superblock counts as readable.

**Test.** `test_only_the_target_with_an_unreadable_store_can_be_drained` in `tests/faults/test_reported_faults.py`.
