# K424: A clean stop waited for an open that another host delayed

Found by the core tester, a model.

**Symptom.** An open waited for another host to close a dead client's handle. A SIGTERM meanwhile ended with status 1 after 62 s, so the restart fenced the host.

**Cause.** The stop closes the client's connection and then awaits its open, which did not notice that while it probed the disk's other hosts. The host's own reopen of a suspended
client's disk had the same wait.

**Fix.** During the probe, which changes nothing, an open checks every 100 ms whether its client has closed, and then fails. A reopen without a handle counts as closed once the host stops.
Its client stays suspended, and its disk reserved.

**Cost.** One timer for each open.

**Tests.** Both tests of test_stop_during_open.py fail without the fix.
