# K1648: QEMU repeated a plain write after a reset of its proxy (partly fixed)

- **Found by** a model that tested the clients.
- **Symptom.** QEMU writes a shared disk by its plain name through an unknown proxy, which drops both connections before it forwards the reply. QEMU reconnects, and repeats the write over another host's newer one.
- **Cause.** Only an attachment became stale when its writing connection ended without `DISC`. A process lost its record, and came back as a new client.
- **Fix.** An unknown program becomes stale for a shared disk if it has written with QEMU's requests, and closes without `DISC`. The requests alone [do not show a proxy](../relayed-qemu.md).
  The close does, because a running QEMU sends `DISC` under any name. The rule ignores clean stops, and the connections that the host ends at a timeout or for a lock's token.
- **Rejected.** Without the test of the requests, no libnbd program could reopen a shared disk after `nbd_close`, which sends no `DISC`. The manual of release 0.3.0 permits that.
- **Cost.** If one QEMU behind such a proxy is killed, the proxy's other connections to that disk fail too, until the proxy restarts. Attachments are unaffected. Each request costs two comparisons.
- **Open,** as part of [K1266](K1266-proxy-discards-a-reply.md): a proxy that forks, restarts or keeps the old connection open, a client that is not QEMU, and a QEMU from 8.1 that has reused no request slot. Only QEMU 7.2 was run.
- **Tests.** `tests/cluster/test_proxy_resets.py`. Its case `reset-plain` failed without the fix.
