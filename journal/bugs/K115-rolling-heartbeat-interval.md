# K115: A rolling change of heartbeat_interval fenced a healthy host

Found by the operator tester, a model.

**How it showed.** A host that had restarted with heartbeats every 3 s was fenced as silent by monitors that still had the defaults.

**Cause.** A member sent at its own interval, while the monitors judge silence by their own settings.

**Fix.** Each acknowledgement carries the monitor's interval, and a member uses the shortest that it knows. This changes the protocol between nodes.

**Test.** `RollingChange.AHostWithALongerHeartbeatIntervalKeepsItsLease`.
