# K91: A suspended client resumes after a rollback that lost its saved writes

Found by the overrides tester, a model.

**How it showed.** The client of a cleanly stopped host reconnected, read the version before its saved write, and
flushed successfully.

**Cause.** The rollback revoked only the epochs of the old view. The client's epoch lay between those and the new
floor.

**Fix.** If a host's last epoch is revoked, or it is new, the revocation extends to the epochs that its next one
skips. The registry already refuses an epoch at or above the new one, so its format is unchanged.

**Cost.** None.

**Test.** `test_rollback_revokes_a_client_of_an_epoch_that_the_monitors_have_lost`.
