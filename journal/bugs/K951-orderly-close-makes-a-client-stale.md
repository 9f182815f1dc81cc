# K951: An orderly close made a client stale

- **Found by** model testers.
- **Symptom.** A second `fencevol bit set` through one token of a shared disk failed as stale. So did a plain process that had closed its disk during a move's pause, once another host had read it.
- **Cause.** The library sends no `NBD_CMD_DISC`, so its close counted as a broken connection. A move gave each paused client a suspended record, and only a reopen ended that state.
- **Fix.** The end of a connection with the application commands is never a broken one, because the library does not reconnect. The end of a move removes the record of a client that has closed all its connections.
- **Rejected.** Sending `NBD_CMD_DISC` from the library. The host can find the socket closed before it reads that request, so the close would have to wait for the host, and installed programs would keep the bug.
- **Cost.** None.
- **Tests.** `test_close_by_the_library_keeps_a_shared_attachment`, `test_client_continues_after_a_close_during_the_pause`.
