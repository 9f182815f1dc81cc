# K89: A host that joined after the backup is never replayed

Found by the overrides tester, a model.

**How it showed.** After `force` of a target that had kept running, the saved first writes of that host read as
zeros. Two runs of `config apply` ended the wait without `force`, and both targets crashed.

**Cause.** A target reported only the hosts that its own view lacked, and none while it had a role. The remaining
evidence was the view's version, which commands raised during the cold start.

**Fix.** A monitor's answers say whether a cold start is unconfirmed. A target then reports every host of its logs,
and neither the confirmation nor `force` proceeds on a running target's report without them. Sending them always
would have added 20 bytes per host and shard to each heartbeat. `force` fences the unknown epochs of both targets.
`config apply`, `target drain` and `host fence` wait for the confirmation.

**Cost.** A cold start takes one more heartbeat. A target's new address cannot be applied during one, so the
monitors accept it from any address until then.

**Test.** `test_running_targets_expose_a_host_that_joined_after_the_backup` and
`MonitorAdminTest.CommandsChangeNoUnconfirmedView`; `CHANGE_UNCONFIRMED_VIEW` in `floor.pml`.
