# K414: `scrub` did not replace the damaged end marker of an idle log

- **Found by** the operator tester, a model.
- **Symptom.** One bit of an end marker flipped, and `scrub` succeeded. After a power cut that also lost the peer's disk, the log counted as torn, and the volume waited for `force`.
- **Cause.** A scrub wrote the checkpoints anew, but only the next batch replaces the marker.
- **Fix.** It first appends an empty batch to each log.
- **Cost.** One small write for each shard and scrub. A scrub waits while the log has no space.
- **Test.** `EndMarkerTest.ScrubReplacesADamagedEndMarker` fails without the fix.
