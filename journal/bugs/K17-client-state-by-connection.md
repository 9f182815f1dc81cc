# K17: State of a client was kept by connection

- **Found by** the clients tester, a model.
- **Symptom.** A VM that had only read went on reading a disk that another VM changed during a clean restart of its host. A second start displaced a writer once the one of
  its connections that wrote had closed.
- **Cause.** The header's revision at the open, and the writer's claim, belonged to the connection.
- **Fix.** The revision is part of `WriterState`, and so of the registry. A first write gives the claim to every connection of the client.
- **Cost.** The registry has version 3. For a client that version 2 suspended, the revision is that of its reconnect.
- **Tests.** `test_reading_vm_is_stale_after_a_write_during_a_restart_of_its_host` and `test_writer_is_protected_until_its_last_connection_closes` in `tests/cluster/test_client_state.py`.
