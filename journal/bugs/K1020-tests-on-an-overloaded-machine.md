# K1020: Four tests fail on an overloaded machine

Found by a model's run of `make test` beside other load.

| Test | Cause | Fix | New test |
|---|---|---|---|
| `test_data_survives_the_loss_of_both_stores`: `check` hung | The hosts' part of `check` waits for any uncommitted change of the metadata, and no target with a lost store commits. This reproduces the hang; the original run's logs were not kept | `check` fails at once if every in-sync store is lost | `test_check_does_not_wait_for_a_commit_to_lost_stores` |
| `test_long_run[outages-4]` and `test_cluster_serves_from_a_raw_block_device` | `scrub` and `check` asked the monitors once, for 2 s | They wait up to 20 s for a quorum | `test_command_outlasts_slow_monitors` |
| `test_fence_waits_for_a_journal_block_that_the_peer_may_have` | By reading, the test was wrong: its failover got the dead host fenced after `fence_timeout`, which raced with the damage | It raises that timeout, so that only its own `host fence` starts the replay | |

**Cost.** Without a quorum, `check` and `scrub` fail after 20 s instead of 2.
