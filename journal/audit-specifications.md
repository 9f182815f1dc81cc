# Audit against the documents of what the system relies on

A model-labelled reading of the code against these texts:

| Subject | Text |
|---|---|
| NBD | `doc/proto.md` of NetworkBlockDevice/nbd at 89ba7b5 |
| QEMU | `block/nbd.c` and `nbd/client-connection.c` at eea8fe61b8. The tests run Debian's 7.2 |
| io_uring, block devices | `io_uring/rw.c`, `io_uring/io-wq.c` and `block/fops.c` of Debian's Linux 6.1.197; open(2) |
| OpenSSL 3.0.22 | SSL_get_error(3), SSL_want(3), SSL_key_update(3), SSL_CTX_set_psk_use_session_callback(3) |

## Faults that were fixed

Each test failed before its fix, unless the table says otherwise.

| Mismatch | Effect | Fix | Test |
|---|---|---|---|
| A key that all nodes share authenticates the cluster, not the node | A target whose probe was routed back to it took its own answer for its peer's | The key's identity names the listener's address | `ConnectionThatReachesAnotherNodeIsUnauthenticated`, `test_target_does_not_take_itself_for_its_peer` |
| QEMU reconnects only when it has a request | After an upgrade an idle disk could be deleted, and a migration made the source stale | The restarted host opens the disk itself | `IdleClientKeepsItsDiskOpenAcrossCleanRestarts`; with QEMU in `test_stale_clients.py`, run only after the fix |
| io_uring cancels a request if it cannot start a worker, and passes on `EAGAIN` from an interrupt | A write ended the target, and a read made an intact block count as corrupt | Submit it again, on a worker | `RequestWaitsUntilAWorkerThreadCanStart`. `EAGAIN` and `EINTR` take the same path, but were not provoked |
| io_uring can hold a file reference after the completion, until the ring's next system call | A new target waited for its own `flock` and exited | Unlock explicitly. It was found twice on one day, once by a failed cluster test | `FileCanBeReopenedInTheCallbackOfItsLastRequest` |
| `flock` covers one device node | A second node of the device, as a container has, admitted a second target | `O_EXCL` on a descriptor of its own | `BlockDeviceIsExclusiveThroughAnyDeviceNode`, in the 6.1 guest, run only after the fix |
| NBD: `DISC` must complete all earlier requests | The 2 s close timeout was a periodic check, and dropped a reply that was queued just before it | Count only the time spent waiting for the client | `CloseTimeoutExcludesTheWaitForTheCluster` |
| The same | A client that had sent `DISC` and shut down its sending side counted as closed, so a probe discarded its unread requests | `POLLHUP` instead of `POLLRDHUP` | `PeerThatHasOnlyStoppedSendingIsNotClosed` |
| NBD: an unknown option must be refused without ending the handshake | An option over 16 KiB caused a disconnect | Skip its data | `LongOptionsAreSkippedAndRefused` |
| `SSL_want` must not be used to detect errors; `SSL_key_update` can fail | None found | `SSL_get_error` on an empty error queue; check the result | None fails without it |

### The target that answered itself

After a reboot a target's disk counts as current once its peer reports no newer log. With
`peer_address.target-1` set to its own address, a rebooted target-0 on an old copy of its store excluded
target-1 from one of five shards and served that shard alone. The monitors' committed positions stopped
the shards that had been written since the copy, but they lag, so the last writes had no such protection.
Anyone who can redirect TCP could do the same without the key.

The first guess was that swapped addresses in the configuration suffice. In the simulator the monitors
gave that target no view, so only the route can be wrong, and the fix belongs in TLS. A check of the
sender in the probe would have missed block fetches and administration requests, which name no
receiver. The cost is that all copies of the configuration must spell an address alike.

### The idle QEMU

[stale-clients.md](stale-clients.md) knew that the reconnect can come hours later, and accepted that any
open elsewhere until then makes the client stale. A migration is such an open, and the source
reconnects only for its next request, at the latest for its final flush. The design promises staleness
only for an open while the host is stopped.

| Option | Result |
|---|---|
| Compare the open history at the start of the host, and trust that from then on | Unsafe. The host holds no open lock, so a VM can be restarted elsewhere without fencing it, and the old QEMU then reconnects |
| **Open the disk for the client until it reconnects or exits** | Chosen. Probes, fencing and the single-writer policy then apply unchanged |

It has two costs. A crash of the restarted host now makes an idle client stale, like any other. A
process that drops its dead connection without reconnecting keeps the disk open until it exits.

## Mismatches that remain

The manual states each of them.

| Mismatch | Why it stays |
|---|---|
| NBD: no `ENOSPC` after `NO_HOLE`, or where block status reports data. On a 64 MiB store, `NO_HOLE` over 128 MiB succeeded and the 42nd MiB of writes failed | A store reserves nothing for unwritten blocks, and zeroing is an index update by design. Writing real zeros would satisfy the first half, but the metadata benchmark maps more than a store holds in this way. Stores that hold the whole volume conform |
| NBD: `ESHUTDOWN` at a stop | QEMU resends a request only after an error of the connection. An error reply would reach the guest |
| QEMU rounds a size up to 512 bytes; a write of that last sector got `ENOSPC` | Sizes in bytes are needed for imported images |
| io_uring in 6.1 applies no time namespace offset to an absolute timeout. Read, not reproduced | A relative timeout would be late after a pause between its preparation and its submission |
| A partition that is not aligned to physical sectors lets a torn write reach a neighbour. Not reproduced | Not checked at start |

## Checked and found right

| Subject | Points |
|---|---|
| NBD handshake | Unknown client flags; padding; `ABORT` with data; `LIST` and `STRUCTURED_REPLY` with data; `STARTTLS` gets `UNSUP`; `base:` is a wildcard only in a listing; a context belongs to its export; strings are UTF-8 without NUL |
| NBD transmission | `FUA` on every command; no simple reply to a read once structured replies are on; `DONE` only on the last chunk; a disconnect after a failure inside a simple reply; `REQ_ONE`; at most 4,097 descriptors; the error values; length 0 does not disconnect; a flush covers all connections of the host |
| QEMU | It resends only unanswered requests, which I7 orders after the old ones; it takes the size again at a reconnect; its connecting thread has the process's pid |
| io_uring | Short transfers continue; a multishot request is armed again after `ENOBUFS`, an overflow or a cancellation; a full submission queue is submitted; a destroyed request is awaited before its buffer or descriptor is released; a stream has one send in flight, from a buffer that is not appended to; a cancellation precedes a reuse of its address in the queue. The runtime's tests pass on 6.1 |
| Files | Every transfer is aligned to 4 KiB, and the guest's store is now a device with 4 KiB sectors; every write is `RWF_DSYNC`; a failed write of a store ends the process; a start syncs before it reads; a new file is synced, linked, and its directory synced; roots and monitor slots are written one copy at a time, and a damaged root is rewritten first |
| OpenSSL | No early data and no tickets, so a replayed hello establishes nothing; a server with a certificate is refused; the BIO never writes partially; a key is replaced after 2^23 records, and 499 updates in a row work; a truncated stream looks like any lost connection, and messages carry their lengths; a session stays on one thread |

## Reading as a maintainer

`runtime/system_files.cpp` had three jobs and became `ring_file`, `mapped_region` and itself. Replies
left `nbd/request.cpp` for `nbd/reply.cpp`, and the application commands now share its range check, flag
check and chunk encoding. The library's framing moved to `client/reply_reader`. Two types in `nbd` had
the names of unrelated types in `runtime`, and were renamed. A search for declarations without a user
found only one accessor, which the tests need.
