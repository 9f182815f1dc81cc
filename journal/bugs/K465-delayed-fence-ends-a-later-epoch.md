# K465: A delayed `host fence` fenced a later epoch

- **Found by** simulator seed 6006607, and traced by a developer, a model.
- **Symptom.** The monitors had no quorum for the whole timeout of a `host fence`. The host's next epoch began after that timeout, and was fenced. The seed failed with `no fault justifies a fence`.
- **Cause.** The command tested its deadline only between attempts, so a slow attempt chose its epoch after it. The leader also replaced the request's epoch with the newest one,
  so a request that arrived after its command had failed fenced a restarted host, and made its clients stale.
- **Fix.** The command chooses an epoch only before its deadline. The leader refuses a request for another epoch than the last started one, unless that epoch's clients are revoked already. A command that still runs then
  reads the epoch again. The checker is unchanged.
- **Limit.** A failed command can still fence the epoch that it saw, as any request with a lost answer can have taken effect.
- **Cost.** One more attempt if the host rejoins during the command. No message changes; an older command fails in that case, at its timeout.
- **Tests.** `MonitorAdminTest.DelayedFenceRequestEndsNoLaterEpoch` and `FenceDoesNotStartAfterItsTimeout` fail without the fix. `FenceEndsAnEpochThatStartsDuringTheCommand` covers the new attempt.
