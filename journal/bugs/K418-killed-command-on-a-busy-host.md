# K418: A killed command's unread writes landed after the next grant on a busy host

- **Found by** the clients tester, a model.
- **Symptom.** An unrelated client had stopped reading on 400 connections. `fencevol lock` got SIGKILL, and its command's writes replaced the next holder's saved blocks in 29 of 32 rounds.
- **Cause.** A release tested for a kill only on connections that had once been blocked, assuming that the others had emptied their sockets. With the input budget exhausted, each receive takes 1 KiB.
- **Fix.** It also tests each connection with unread input: in the socket, in a completion that the loop has not dispatched, or in the stream's buffer.
- **First attempt.** Each connection ran the test before its first modification after a release. A tester showed that this discarded the requests before a `DISC` of a client that exited long after the release.
- **Rejected.** A test of every connection at the release reads `/proc` for each idle one.
- **Cost.** One more `poll` for each connection in each batch of releases.
- **Tests.** `tests/cluster/test_unread_requests.py`.
