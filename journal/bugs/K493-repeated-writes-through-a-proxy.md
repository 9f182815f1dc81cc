# K493: QEMU repeated an applied write whose reply a proxy had lost



- **Found by** a fixer, a model, as the limit of [K475](K475-unrelayed-replies.md).
- **Symptom.** QEMU wrote a shared disk through socat. Another host read that data, overwrote it and flushed. socat's child was then killed, or lost its link, with the reply unrelayed.
  QEMU reconnected, and its repeated write replaced the saved data without an error.
- **Cause.** The host took the new child for a new client.

Each rule below was built, and run 10 times for each event with QEMU 7.2. The first three make socat stale when a child that has written ends without `DISC`.
After a killed client, the new one sent the same write.

| Rule | Child killed: data lost | Link cut: data lost | Idle client killed: next one refused | Busy client killed: next one refused |
|---|---|---|---|---|
| None | 10 | 10 | 0 | 0 |
| Always | 0 | 0 | 10 | 10 |
| If a write is running, or a reply is unread | 10 | 10 | 0 | 3 |
| If the child has a pending SIGKILL | 10 | 10 | 0 | 0 |
| Recognize the repeat by its cookie (kept) | 0 | 0 | 0 | 0 |

- **Fix.** A reconnect and a new `qemu-io` with the same write sent the same bytes, except for the cookie. In QEMU 7.2 it is a randomized heap address plus the index of one of 16 slots.
  For the connections of a known proxy, `RepeatDetector` keeps each slot's last modification until the slot is reused. A new connection with that address that sends one of them before its first
  round trip ends is stale for a shared disk, and so are its later connections. If it uses all slots, its first 4,096 requests are checked. Late requests of the replaced connection fail too.
  With 2 to 40 queued requests, among them a write, a zeroing or a trim, 30 of 30 runs kept the data.
- **Cost.** That QEMU must be restarted, unless the range has the content of its write. A proxy that serves several
  connections in one process becomes stale as a whole. Each relayed write costs a checksum of up to 4 KiB.
- **Second fix.** A displaced client of a single-writer disk counted as the newest after its reconnect, and a restart of the host lost the table. An entry now also has the client's `WriterState`.
  The admission of a proxy only adds a claim, so the first request can still replace the state and the claims. It takes them from the earlier connection if that is still open, whose writes then fail.
  The table is saved in a file of its own when a connection begins or ends. After a crash the last writes of a connected client are unknown, so each write of its first round trip counts as a possible repeat.
- **What failed.** With the saved table, a healthy QEMU became stale if its first write after a plain clean restart equalled its last one. Forgetting the writes at a clean stop would have kept the loss after a cut link.
  The comparison of [K518](K518-repeat-detector-refuses-healthy-clients.md) serves that client instead.
- **Cost of that.** After a crash of its host, a relayed QEMU that next writes new data to a shared disk is stale, as a directly connected one is. The file has about 500 bytes for each client.
- **What remains.**
  - Later releases of QEMU send only the slot's number, and without address randomization all processes have the same address. Then the two byte streams are equal, so no rule can refuse the repeat and serve the new client.
  - The file does not survive a reboot of the host's machine, which a QEMU on another machine does. Storing it in the volume was not tried.
  - An unknown proxy is not checked, nor is a QEMU whose heap falls in the unrandomized range by chance: by estimate, at most one in 7,000.
  - A proxy process that already has another connection to the disk keeps its own position.
- **Tests.** `test_write_is_not_applied_again_after_its_proxy_was_killed`, `RepeatDetectorTest.*` and `tests/cluster/test_relayed_clients.py`. `tests/known_bugs/test_repeated_proxy_writes.py` shows a displaced client without an address.

**Review of the changes to the expected failures of K443, K493, K516 and K518 (model-labelled): as strict.** Each fixed case has become an ordinary test, and the expected failures show what remains: a client without an address, or,
for K518, a range that another client has overwritten. All five showed their bugs in 13 of 13 runs under load. The two tests of a killed proxy in `test_unrelayed_replies.py` now also use `start_qemu`, with the same assertions.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** A known proxy cannot write through a plain export name, and a token identifies its client exactly. Tests: `tests/cluster/test_relayed_clients.py`.
