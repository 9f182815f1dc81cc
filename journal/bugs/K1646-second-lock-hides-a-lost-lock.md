# K1646: A second lock of a process hid the loss of its first

- **Found by** a model that tested the clients.
- **Symptom.** A process holds locks through two handles. `fencevol disconnect`, or the end of the lock whose token one handle uses, takes only that handle's lock. A child of the process then overwrites the next holder's saved data.
- **Cause.** All handles of a process set the same marker. The host therefore ignored the marker of a process that still had a lock.
- **Fix.** Each handle also sets a marker of its own, which the host tests for each connection whose locks it has taken. The handshake's reply has the connection's id for that. Earlier libraries ignore it.
- **Rejected.** The marker of the lock's disk needs no new field, but cannot separate two locks on one disk. Counting that case as a loss would refuse a process that has closed the lost handle.
- **Cost.** One more `fcntl` at a handle's first lock and last unlock. Until the lost handle is closed, a write through the second one fails, and takes its lock too.
- **Open** for a program that runs with the library of release 0.3.0, which sets no such marker.
- **Tests.** `tests/cluster/test_second_locks.py`. Three of its four cases failed without the fix.
