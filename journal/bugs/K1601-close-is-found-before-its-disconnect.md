# K1601: A close is found before its `DISC`, and a shared attachment becomes stale

- **Found by** a model tester, who looked for requests that the host's scheduler delays beyond a close.
- **Symptom.** A client writes a shared disk, reads the reply, sends `DISC` and closes its socket. Beside a loop of unlocks and one of opens,
  its attachment became stale after 19 of 464 connections, and after 34 of 1,204 with release 0.3.0. No data is lost.
- **Cause.** Each open and each unlock polls the clients' sockets. `ClientConnection::check_client_closed()` discards the unread input of a closed
  one (I7). If that includes the `DISC`, the connection counts as broken.
- **Wrong guess.** The scheduler was the suspect, but a flood of trims did not raise the rate (8 of 258).
- **Fix.** The stream of an attachment's idle connection stays open for one more header, which starts no request. If that is a `DISC`, the close is orderly.
- **Cost.** That close takes one more iteration of the event loop.
- **Test.** `test_only_a_disconnect_keeps_a_shared_attachment`. A paused host receives an open before the `DISC`, which replaces the former test's race of 5,000 connections.
