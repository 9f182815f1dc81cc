# Faults found by reading the code

A model-labelled review of the production code against P1 to P8 and I1 to I21, by a reader who wrote
none of it. It looked for what random simulation is unlikely to reach. Each fault got a test that
failed before the fix.

## A blocked log stopped the node

- **Symptom.** A host whose standard error accepts no writes does nothing at all
  (`tests/cluster/test_logging.py`).
- **Cause.** Every thread wrote its log messages itself, under one mutex. A host logs on its data
  thread exactly when it loses a primary, which is when it must reclaim within `fence_timeout`. The
  log of a local cluster shares its file system with the stores, where stalls of 5 s were seen. This
  could explain a healthy host that was fenced once on a saturated disk; that run's logs were not
  kept, so it is not proven.
- **Fix.** A thread of its own writes the log, from a bounded queue that drops its oldest messages.
  A failed check and a fatal error wait for it, for at most 1 s.

## A busy primary was reported as unreachable

- **Symptom.** With 8 MiB of writes queued on a slow connection and no commit, the host reported the
  primary as unreachable while that was reading its writes
  (`Overload.APrimaryThatReadsABacklogOfWritesStaysReachable`).
- **Cause.** The pings waited behind the writes, and a write has no reply before its commit. Such a
  report is evidence for a failover, and a host that makes it counts as making no progress on a
  callback, which is a reason to fence it.
- **Fix.** At each tick the primary sends a `Pong` to the hosts whose messages got no reply.

## One disk's flush waited for another disk's whole backlog

- **Symptom.** With commits slower than 20 ms, a flush of one block did not complete while a flush of
  16 MiB was in progress (`Overload.ASmallFlushDoesNotWaitForTheBacklogOfAnotherDisk`).
- **Cause.** Under overload the flushes share one window, and the oldest took all of it after every
  commit. It can be as large as `host.dirty_limit`.
- **Fix.** The flushes are first in turn.

## A throttled write could wait for ever

- **Symptom.** A write of a disk that had once been a heavy writer never completed while other disks
  kept the dirty budget full (`Overload.AHeavyWriterResumesWhileLightWritersKeepTheBudgetFull`).
- **Cause.** A write was classified once, on arrival. Heavy writers wait at 7/8 of the limit, and
  with more than 28 disks on a host the light writers alone can stay above that.
- **Fix.** A waiter joins the light writers once its disk is no longer heavy.

## Clean restarts made the clients of a shared disk stale (I6)

- **Symptom.** Two hosts that share a disk restart cleanly, one after the other, before their idle
  clients reconnect. The second client to reconnect is refused
  (`HostFailure.CleanRestartOfAllHostsKeepsTheClientsOfASharedDisk`).
- **Cause.** A reconnect counted as an open by another host.
- **Fix.** Only a process's first connection to a disk counts. That is safe: a process that
  reconnects opened the disk earlier, and was counted then.
