# K47: A host that reached no target counted as ready

- **Found by** the reports tester and the operator tester, both models.
- **Symptom.** `wait` succeeded, and every disk command hung on that host, although others were healthy.
- **Cause.** Readiness meant only an epoch and a lease.
- **Fix.** A host reports its unreachable shards, which include shard 0 until its epoch has read from it: a cut-off host is fenced and rejoins, and my first version
  chose it in that moment. `wait` requires that there are none. Disk commands prefer such a host, and fall back to any ready one, so they still wait through a failover.
- **Cost.** While no host reaches every shard and one is down, a command starts 2 s later. A host notices its isolation only after `target_timeout`.
- **Tests.** `tests/cluster/test_isolated_host.py`.
