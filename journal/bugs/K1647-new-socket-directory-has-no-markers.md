# K1647: A restart in a new socket directory forgets the holders of lost locks (open)

- **Found by** a model that tested the clients.
- **Symptom.** The socket's directory is replaced while a holder runs, and the host restarts. A new child of that holder, which ignores the loss, overwrites the next holder's saved data. The packaged unit never removes the directory.
- **Cause.** The marker is a lock on the old directory's inode, which the new host process cannot open.
- **Attempt.** A Python prototype read the two other traces that an unprivileged host can see. It did so for a lock on the host itself, for one on a second host of the machine, and for a forged marker. No host was built with it.

| Trace | Result |
|---|---|
| The holder's `RLIMIT_LOCKS` tag | It is set for either host's lock. A restart would take the holder of a valid lock on another host for a former one, and refuse every plain write |
| The marker in `/proc/locks` | It is listed, but with the same offset for both hosts, and for a lock on any file. So each user could make the host refuse writes. A read of 320 lines took 0.7 to 17 ms, too long for a poll every 20 ms |
| The library sets its marker again in the new directory | Not run: the host can start first, and a paused holder never does it |

- **What is left to try.** A further marker whose offset is keyed by a secret of the host, found in `/proc/locks` at the start, and then followed through the tag. That file is no snapshot, so a read can miss a line.
- **Test.** An expected failure in `tests/known_bugs/test_replaced_socket_directory.py`.
