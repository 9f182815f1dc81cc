# K1601: A close is found before its `DISC`, and a shared attachment becomes stale (open)

- **Found by** a model tester, who looked for requests that the host's scheduler delays beyond a close.
- **Symptom.** A client writes a shared disk, reads the reply, sends `DISC` and closes its socket. Beside a loop of unlocks and one of opens,
  its attachment became stale after 19 of 464 connections, and after 34 of 1,204 with release 0.3.0. No data is lost.
- **Cause.** Each open and each unlock polls the clients' sockets. `ClientConnection::check_client_closed()` discards the unread input of a closed
  one (I7). If that includes the `DISC`, the connection counts as broken.
- **Wrong guess.** The scheduler was the suspect, but a flood of trims did not raise the rate (8 of 258).
- **Possible fix,** not attempted: keep the stream of such a connection until its end, start none of its requests, and accept a `DISC` that is its only unread input.
- **Test.** The expected failure `test_writer_of_a_shared_disk_reconnects_after_a_disconnect`.
