# K1120: A displaced client behind an unknown proxy writes again

- **Found by** a model, as the remainder of [K30](K30-forking-proxy.md).
- **Symptom.** After its host's crash, a plain client behind a forking proxy is replaced on another host. Once that successor has disconnected, the old client reconnects and overwrites its data.
- **Cause.** The host sees a new process that opens a plain name and writes. A new client behind the same proxy sends exactly the same bytes.
- **Open.** Refusing both histories means that no unknown program can write without a token, which would end plain names for every libnbd program.
- **Narrower rules,** compared by reasoning. Refusing only processes with the stale one's parent and program also refuses each client that its supervisor restarts, and misses a proxy on another host.
  Refusing unknown programs only on a disk that has had a displaced writer makes every failover of such a program need an operator. A proxy has a second socket or pipe, but so do most programs,
  and the unprivileged host cannot read another user's descriptors. Comparing the first write with the old client's last one misses a client that was idle.
- **Test.** An expected failure in `tests/known_bugs/test_unrecognized_clients.py`.
