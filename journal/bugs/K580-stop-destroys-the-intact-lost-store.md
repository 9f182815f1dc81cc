# K580: The remedy for two lost stores destroys the only intact one

Found by the operator tester, a model.

**How it showed.** The first target's store was truncated and the second's deleted, at once. The manual said to restart the second target. It obeyed SIGTERM, which closed the last descriptor of the data.

**Cause.** `check_may_stop()` let the second of two targets with lost stores stop. The view does not tell a deleted store from a truncated one.

**Fix.** `StoreReport::is_overwritten` tells the monitors. In the view that records both losses they drain the overwritten target, and a drained target with a lost store does not count as keeping data. The result is the one of a truncation that is noticed first: that target exits, and its new store cancels the drain. A new field in the view was rejected, because it changes the monitors' stored format.

**Cost and limits.** One more field in the heartbeat. If the deleted store is saved by a copy, or renamed back, before the other target returns, that target needs `target undrain`, as `status` says. A SIGTERM in the second before an overwrite is noticed is still obeyed.

**Test.** `test_deleted_store_outlasts_a_truncated_one` in `tests/cluster/test_store_loss.py`.
