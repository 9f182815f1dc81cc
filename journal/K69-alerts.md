# K69: Alerts were missing or permanent

- **Found by** the operator tester, a model.
- **Symptom.** No rule fired with both stores lost, or with all monitors down. A removed host stayed `fenced`. `fencevol_cluster_warnings` omitted the warnings about stores.
- **Cause.** The metrics counted lost stores as copies, listed removed hosts, and took only the monitors' own warnings. No rule covered absent metrics.
- **Fix.** The metrics follow `status` in all three. The new rule `FencevolNoMonitor` uses `absent()`.
- **Not fixed.** A rejoining target can still report "the store is full" for a moment.
- **Cost.** None.
- **Tests.** `tests/cluster/test_alert_inputs.py`. The count of warnings has no test of its own.
