# K67: After a host was removed, every lossless `force` fails all VMs

Found by the operator tester, a model.

**How it showed.** The override ended in a rollback, because the removed host was not active.

**Cause.** A removed host stayed `stopped` for good, and nothing in a log shows that it has all writes of such a
host.

**Fix.** A removed host that is `stopped` is fenced, which leaves a record in every log.

**Cost.** One fence for each removed host.

**Test.** `test_removed_host_does_not_turn_an_override_into_a_rollback`.
