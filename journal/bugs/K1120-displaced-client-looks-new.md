# K1120: A displaced client behind an unknown proxy writes again

- **Found by** a model, as the remainder of [K30](K30-forking-proxy.md).
- **Symptom.** After its host's crash, a plain client behind a forking proxy is replaced on another host. Once that successor has disconnected, the old client reconnects and overwrites its data.
- **Cause.** The host sees a new process that opens a plain name and writes. A new client behind the same proxy sends exactly the same bytes.
- **Open.** Refusing both histories means that no unknown program can write without a token, which would end plain names for every libnbd program.
- **Narrower rules,** compared by reasoning. Refusing only processes with the stale one's parent and program also refuses each client that its supervisor restarts, and misses a proxy on another host.
  Refusing unknown programs only on a disk that has had a displaced writer makes every failover of such a program need an operator. A proxy has a second socket or pipe, but so do most programs,
  and the unprivileged host cannot read another user's descriptors. Comparing the first write with the old client's last one misses a client that was idle.
- **Built and removed:** [recognizing QEMU by its requests](../relayed-qemu.md).
- **Test.** An expected failure in `tests/known_bugs/test_unrecognized_clients.py`.

## The two histories that remain

In both, client A writes through a plain name, the host crashes, and client B writes elsewhere and disconnects. A new process then connects, negotiates as libnbd does, and writes.

1. That process is a new program, which the operator has started. Its write must succeed.
2. It is a new child of a proxy, or A on a host of another name. Its write must fail.

The host has only the peer's process and the bytes, and both are new in either history. Refusing both means that a disk which has ever had a displaced writer takes no plain write again, because no time bounds A's return.
The first history is the manual's recovery from a crash, so that is the end of plain names rather than a refusal.
