# K99: A forked child kept a dead holder's lock

- **Found by** the connectors tester, a model.
- **Symptom.** The holder was killed, and no other host got the lock while its worker lived.
- **Cause.** The host watched only the socket, which the child had inherited.
- **Fix.** While a connection holds a lock, the host checks once a second that its process lives. If not, it closes the connection, and releases the lock when the promise ends.
- **Cost.** One read of /proc/PID/stat per second for each such connection.
- **Test.** `test_lock_ends_with_its_process_although_a_child_lives` in `tests/cluster/test_client_exits.py`.
