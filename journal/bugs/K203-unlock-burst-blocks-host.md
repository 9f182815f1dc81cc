# K203: A burst of unlocks blocked a host's event loop

Found by the second clients tester, a model, in the fixes of K12 and K124.

**How it showed.** With 2,000 idle connections on a disk, 64 others unlocked 256 locks each. The host served nobody for 12 to 19 s, and was fenced.

**Cause.** Each unlock walked all clients of the disk and polled their sockets.

**Fix.** The unlocks and closes of one batch of events share a scan, as probes do. The script's read of another disk now takes 0.1 s.

**Cost.** A release waits one more iteration of the event loop.

**Test.** `UnlockBurst.AsksNoConnectionOnceForEachUnlock`, which fails without the fix.
