# K413: A dead target counted as up while it was drained

Found by an operator tester, a model.

**How it showed.** `fencevol_cluster_target_up` stayed 1 after a drained target was killed, and `status` did not say that it was down.

**Cause.** The state `drained` replaced `down`, and the metric, the details of `status` and the wait of `check --repair` for a fence judged by the state.

**Fix.** The status carries whether the target sends heartbeats, and those three use it.

**Test.** `test_drained_target_is_up_only_while_it_runs`.
