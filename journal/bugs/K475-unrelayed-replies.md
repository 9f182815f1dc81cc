# K475: A client of socat repeated applied writes after a clean restart

- **Found by** the clients tester, a model.
- **Symptom.** QEMU wrote a shared disk through `socat ... fork` while its host stopped cleanly. After the restart it repeated applied writes, over another host's newer saved data:
  in 4 of 25 rounds with socat paused during the stop, and in 3 of 108 without a pause.
- **Cause.** A reply counted as answered once the kernel had it. socat exits when a send to the closed socket fails, without reading the remaining replies.
- **Fix.** Before it closes the disk, a clean stop waits until a known proxy that has written has read all replies (`SIOCOUTQ`). socat forwards what it has read before it sends again.
  After the existing 2 s timeout the reply counts as dropped, so the proxy is stale for a shared disk.
- **Rejected.** A half close, with a wait for the proxy's close: an idle QEMU does not read its socket, so each stop would wait for the proxy's own timeout.
- **Cost.** A paused proxy delays the stop by 2 s. The kernel does not tell which replies are unread, so that of a read counts too.
- **Limit.** The host cannot see a reply that a proxy has read and then loses, for example when it is killed, nor does it wait for an unknown proxy. See [K493](K493-repeated-writes-through-a-proxy.md).
- **Test.** `tests/cluster/test_unrelayed_replies.py`.
