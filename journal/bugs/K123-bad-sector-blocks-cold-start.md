# K123: One bad sector at the end of a log blocked a cold start

Found by the storage tester, a model. It is a regression from the fix of [K77](K77-log-cut-at-start.md).

**Symptom.** After a power cut of all machines, one unreadable block after the end of a target's log, or one flipped bit in its last header, kept
every shard down, although the peer was intact. The peer reported that it waited for a majority of the monitors.

**Cause.** A circular wait. The target needed its peer's answer to a probe. The peer answered only once it had a view, and the monitors gave it none
before they had heard the logs of both targets. The wait also hid an unsafe rule: any answer of an in-sync peer, also of one with an old disk, let the target
cut any amount of unreadable log. If only the targets lost power, nothing hid that rule.

**Fix.** A target answers a query for its position without a view. That answer no longer vouches for the log. It ends the doubt only if

1. at most one block from the end of the log on is unreadable or has a damaged header, and no segment is in doubt, so that no header but one can be hidden; and
2. the peer's log reaches every commit mark, marker and floor of this target.

The batch is then dropped exactly like a torn one, with `LogEnd::torn`. A torn write can leave an unreadable sector, so the two cannot be told apart anyway. Wider damage
can hide the commit marks that would expose an old peer. The target then waits, and `status` names the remedy: if the peer's disk is no old copy, move the store aside.

**Cost.** After a power cut of both targets, lasting damage of two or more blocks at the end of one log needs that step of the operator. `PeerProbe` has a new field.

**What remains.** As for every torn batch, nothing detects a peer whose old disk lacks only the dropped batch, once the hosts have rebooted too. That takes
a power cut before the batch's commit mark is written, damage to that batch, and an old copy from just before it.

**Tests.** `test_damaged_log_end.py` covers the cold start, and `LogEndFault.PeerWithAnOldDisk*` the old peer. `LogEndFault.PermanentReadErrorsOnOneTarget*`
expected the unsafe rule. It now expects the wait, and that the remedy loses nothing; `LogEndFault.UnreadableLastHeaderAfterAPowerCut` expects the start without an operator.
