# K337: `force` reported no loss after it had discarded saved writes

Found by a tester, a model.

**How it showed.** The leader crashed just after its reply. `force` printed `these shards have every saved write`, and a rollback followed.

**Cause.** The command took the outcome from a follower that had not learned of the override. That view had no unverified shard and the former volume epoch.

**Fix.** The reply names the view with the override, and the command ignores earlier ones.

**Cost.** None beyond the format of [K336](K336-delayed-force.md).

**Test.** `test_force_reports_the_loss_although_the_followers_lag`, which fails at 7a814bc.
