# K69: Alerts were missing or permanent

- **Found by** the operator tester, a model.
- **Symptom.** No rule fired with both stores lost, or with all monitors down. A removed host stayed `fenced`. `fencevol_cluster_warnings` omitted the warnings about stores.
- **Cause.** The metrics counted lost stores as copies, listed removed hosts, and took only the monitors' own warnings. No rule covered absent metrics.
- **Fix.** The metrics follow `status` in all three. The new rule `FencevolNoMonitor` uses `absent()`.
- **A false "store is full".** One shard's copy was refused while another shard still held blocks that its own resync was about to discard, and the message stayed until the next
  copy had ended. The primary now tells the joiner whether everything fits once it has caught up, and the joiner then says that it waits for its other shards. An accepted quota clears
  the message. The protocol between the targets changes. `JoinerSpace.*` in `replication_test` shows it.
- **Cost.** None.
- **Tests.** `tests/cluster/test_alert_inputs.py`. The count of warnings has no test of its own.
