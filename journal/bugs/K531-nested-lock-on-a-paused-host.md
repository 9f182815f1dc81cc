# K531: A nested lock's paused host wrote after the outer lock's next grant

- **Found by** the clients tester, a model, as the remainder of [K310](K310-nested-lock-commands.md).
- **Symptom.** The inner of two `fencevol lock` commands and its writer used another host than the outer one. That host was paused for 0.3 s while the outer command was killed.
  The writer's requests replaced the next holder's saved write in 17 of 20 rounds.
- **Cause.** The writer died in time, but a release waited only for the writes on its own host.
- **Fix.** For each `fencevol` handle, its host holds a shared advisory lock for every ancestor of the process. A release first probes the holders of the lock of its own process.
  A probed host answers when its disconnected and killed clients have no running write, on any disk. No round of 120 failed with it. The messages are unchanged, and an earlier host takes no such lock.
- **Rejected, not built.** A wait in the inner guard would end after 1 to 2 s, when the outer host notices the exit. A probe of all hosts of the disk would fence unrelated ones, and two closing holders would wait for each other.
- **Cost.** One round trip to the primary of shard 0 for each release by `fencevol lock`, and one advisory lock for each ancestor. A silent host of a nested lock delays the outer release until it is fenced,
  also if that lock belongs to a daemon that the outer command has started.
- **Scope.** A holder that uses `libfencevol` directly and a host that serves none of the locks get no such wait. [K535](K535-fence-of-an-outer-lock.md) added it to the fence of the outer host.
- **Test.** `test_release_waits_for_a_nested_lock_on_a_paused_host` in `tests/cluster/test_lock_supervision.py`.
