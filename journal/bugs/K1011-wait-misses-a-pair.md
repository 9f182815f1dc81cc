# K1011: `wait` and the alerts missed a host that cannot reach one pair

- **Found by** a model tester of release 0.3.0.
- **Symptom.** A host was cut off from a pair other than its home pair. Its writes waited, but `wait` succeeded and no alert fired.
- **Cause.** The host's readiness and its metrics had the shards of one pair.
- **Fix.** `wait` uses the hosts' reports in each pair's status, as `status` does, so it also works with hosts of 0.3.0. `fencevol_host_shard_reachable` covers every pair.
- **Cost.** With several pairs, that metric has the label `pair`.
- **Test.** `test_wait_and_metrics_show_an_unreachable_pair`, the former expected failure.
