# K57: A dead host was not fenced while a resync ran

Found by the trials of a6518d9, by a model.

**How it showed.** During a resync over a slow link, a killed host's disk could not be opened for over 45 s.

**Cause.** A commit stall of 375 ms on any shard counted as an outage, which stopped all three fence timeouts.

**Fix.** Stalled commits excuse only a host that makes no progress, and not one that is silent toward the monitors. The
script's disk then opened after 1.6 s. No cost.

**Test.** `LinkCut.StalledCommitsDoNotExcuseADeadHost`.
