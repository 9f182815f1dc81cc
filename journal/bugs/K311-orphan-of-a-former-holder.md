# K311: A former holder's orphaned descendant writes after the next grant



- **Found by** the tester of the lock fixes, a model, as a lead.
- **Symptom.** A holder wrote through a grandchild whose parent had exited. After a clean restart it reconnected, and replaced the next holder's data.
- **Cause.** The rules of K216 and K288 follow the current parents, and the kernel gives an orphan a new one.
- **Fix.** A connection remembers the holders among its client's ancestors at the open. A clean stop that takes a lock of one of them makes the client stale.
- **Cost.** A daemon that a holder has started under a lock, and that had connected before its parent's exit, must be restarted if a clean stop takes any lock of that holder, unless the holder had none in between (K444).
- **Second fix.** While a process holds a lock, the library keeps a tag in its soft `RLIMIT_LOCKS`: its pid, and a number that changes after each time without a lock, as K444 requires. A second marker combines the tag with the disk's name.
  A process that has inherited the tag counts as a descendant for that disk only. This costs three more system calls for a first lock and for a last unlock, and one read of `/proc` for each ancestor at an open while any marker exists.
- **What remains.** A process that is an orphan at its open of another disk, that has changed the limit, or whose holder has another pid in the host's namespace. The kernel keeps no link to its former ancestors. Its session is shared with unrelated processes and ends with `setsid()`, and the unprivileged host
  can read neither its environment nor its descriptors. The library could make each holder a subreaper, but the application would then get children that it never reaps. `fencevol lock` is one.
- **Tried and rejected.** In a prototype the library stored the holder's pid in the unused soft limit `RLIMIT_LOCKS`, which every descendant inherits and the host can read in `/proc/PID/limits`. The orphan's write was then refused.
  So was that of a healthy VM: a supervisor had started it with `qemu -daemonize`, on a disk of its own, and held a lock of another disk across a clean restart. Without the prototype that VM continues.
  Ancestry does not show whether a daemon's writes rely on the lock, so any other inherited tag would refuse it too.
- **Tests.** `test_descendant_that_loses_its_parent_after_its_open_does_not_reconnect` and the tests of orphans in `tests/cluster/test_lost_locks.py`, and an expected failure in `tests/known_bugs/test_lock_attribution.py`.

A tester (a model) showed orphans without the tag that still write the disk of the lock: one that takes a lock of its own, which replaces the tag, one that descends from a child from before the lock, and any under a finite hard `RLIMIT_LOCKS`. No fix was tried for these.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed for lock tokens** (`tests/cluster/test_lock_tokens.py`). The open case remains for plain names.

## Since [a lost lock refuses plain writes](../lock-protection.md)

**Fixed.** While a holder has not closed a lost lock, its host refuses every write through a plain name, so no ancestry matters
(`test_orphan_does_not_write_another_disk_under_a_lost_lock`, `test_lost_lock_refuses_plain_writes_of_any_process_but_no_token`). Unrelated plain writers fail for that time too.
A write after the holder's close is [K1121](K1121-write-after-the-holders-close.md).
