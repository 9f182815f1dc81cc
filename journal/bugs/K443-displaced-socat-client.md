# K443: A displaced VM behind socat took its disk back after a clean restart



- **Found by** the clients tester, a model.
- **Symptom.** A VM behind `socat ... fork` was stale, because its successor had written on another host. After a clean restart of its own host it overwrote saved data, and made the successor stale.
- **Cause.** Only the child's record was superseded. The stop suspended socat's record, and the successor's open preceded the stop. The next child was the newest client. The same happened if the successor wrote during the stop.
- **Fix.** A clean stop makes socat stale if one of its children is stale or may not resume. socat's record also keeps the open number of its newest child that has written, and a resume is refused if a newer client has written. The file's format is unchanged.
- **Cost.** That also refuses socat's healthy clients of that disk, until socat is restarted.
- **Second fix.** A client that had not written could still write over a successor, its outdated reads were forgotten, and a migration's source displaced its destination. socat's record now keeps the child's whole `WriterState`, and the first new child takes it.
- **Several children.** Giving each the oldest one's number was rejected: processes with one open number can all write at once. Each new child gets a read barrier of revision 1 instead, so it reads, but cannot take a single-writer disk that was ever written.
- **Cost of that.** A healthy VM cannot write after a clean restart if a second client had its disk open through the same socat at the stop. A new client that connects in place of an exited one gets that one's age.
- **Third fix.** With the saved cookies of [K493](K493-repeated-writes-through-a-proxy.md), QEMU 7.2 gets its own position at its first request, and another client that has inherited that position loses it.
- **What remains.** If another client connects through the same socat before an old one without such cookies, the old one counts as new. The host sees the same connections as for a resume that is followed by a migration, which must work.
- **Tests.** The tests of socat in `tests/cluster/test_hidden_clients.py`, `test_client_of_socat_that_reconnects_after_its_successor_stays_older`, and an expected failure in `tests/known_bugs/test_displaced_proxy_clients.py`.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** A known proxy cannot write through a plain export name, and a token identifies its client exactly. Tests: `tests/cluster/test_relayed_clients.py`.
