# K40: A message above 32 MiB aborted its sender

- **Found by** the stress tester, a model.
- **Symptom.** With 123,000 disks of long names, `disk list` aborted the host that answered, and then the two that the command tried next.
- **Cause.** A message was one frame, and the frame's limit was a fatal check. The same held for every message that grows with disks, hosts, clients or damage: statistics,
  the reports of `check`, long requests.
- **Fix.** `Connection::send` splits a larger message into continued frames, and the receiver joins them, up to 8 GiB. The sender has no check left that input can reach. Paging
  would have fixed only one message, and a list of several pages is no longer of one scan.
- **Cost.** Both ends hold such a message in memory, several times for a moment. The protocol between nodes changes.
- **Test.** `ConnectionTest.RequestsAndResponsesMayExceedAFrame`.
