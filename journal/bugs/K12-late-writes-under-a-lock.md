# K12: Writes of a command under `fencevol lock` landed after the next grant

- **Found by** the clients tester, a model.
- **Symptom.** The command was killed with writes in flight. The next holder wrote and flushed the same blocks, and then read the dead command's data in up to 37 of 128.
- **Cause.** The command writes over a connection of its own. An unlock, or the close of a holder, flushed only the completed writes. It neither waited for the
  started ones of other connections, nor kept the host from starting those that the dead command had left in its socket.
- **Fix.** Each open disk has a `ModificationTracker`. A release waits for the modifications that have started, asks every connection whether its peer is closed (which
  discards its unread input), waits again, and then flushes. It waits for modifications rather than for the close of other handles, because two closing holders would
  wait for each other, and because a killed command may not have closed its socket yet.
- **Later.** [K215](K215-requests-of-a-dying-command.md) covers a command that is slow to die, and [K214](K214-late-writes-to-another-disk.md) other disks.
- **Cost.** An unlock waits for the running writes of the disk's other clients on that host, and makes one `poll` for each of their connections.
- **Test.** `LockRelease.WaitsForTheStartedWriteOfAnotherConnection`.
