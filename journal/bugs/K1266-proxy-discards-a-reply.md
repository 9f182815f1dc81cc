# K1266: A client repeats a write whose reply its proxy has read and lost

- **Found by** a model, as the remainder of [K938](K938-unread-reply-of-an-unknown-proxy.md).
- **Symptom.** A proxy reads the reply to a write of a shared disk, but its link to the client is cut. The host restarts cleanly, the attachment resumes, and the client repeats the write over another host's newer one.
- **Cause.** The host took a reply that its peer had read as delivered.
- **Fix, for known proxies.** A clean stop makes the attachment stale if such a proxy's open connection has written a shared disk. Block servers end the NBD connection themselves, and still resume.
- **Cost.** Such a client must be restarted with its host. Readers and single-writer disks are unaffected.
- **Built and removed:** [recognizing QEMU by its requests](../relayed-qemu.md).
- **Open, for unknown proxies.** In one history a direct program has its reply, and writes the same bytes again after the restart. In the other a proxy has lost the reply, and its client repeats the write.
  The requests and the peer's name are the same. Refusing both is possible, but ends the clean restart for every libnbd program that writes a shared disk, which the manual of release 0.3.0 promises.
  libnbd reports the broken connection, so the repeat of such a program is a second write that it has chosen. A silent repeat needs QEMU, the kernel's client, or a retry layer such as that of nbdkit, behind the unknown proxy.
- **Tests.** `test_writer_behind_a_paused_socat_does_not_resume`, and an expected failure in `tests/known_bugs/test_unrecognized_clients.py`.

| Other rule | Why not |
|---|---|
| Only known direct programs resume | Every program that uses libnbd or `libfencevol` on a shared disk would fail at each upgrade |
| Take a later flush as proof of delivery | A client may flush while a write is unanswered |
| Take the reuse of its cookie as proof | libnbd reuses none, and QEMU reuses its upper slots only in its next burst |
| Recognize the repeat | It was built and removed ([K493](K493-repeated-writes-through-a-proxy.md)): it depends on the cookies of one QEMU release, and refused healthy clients |
