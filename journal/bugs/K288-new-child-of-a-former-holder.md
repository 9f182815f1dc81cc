# K288: A former holder's new child writes after the next grant

- **Found by** the third hosts tester, a model.
- **Symptom.** A clean restart took a lock. The holder ignored the loss and ran a new `qemu-io`, whose write replaced the next holder's saved data.
- **Cause.** The rule of K216 marks only the clients that exist at the stop.
  The same held after a crash or a fence, and for the holder's own open of a disk that it had not used before.
- **Fix.** While a handle holds a lock, the library keeps a marker: a file lock on one byte of the socket's directory, which outlives the host process. The host refuses an open if the client or
  an ancestor has a marker but holds no lock there. The marker ends with the unlock, the close or the exit, so a shell or a service that has acted on the loss is not barred.
- **Limit.** The holder needs this release's library, and read access to that directory.
- **Cost.** Two `fcntl` calls for each lock, and one descriptor for each handle. While any marker exists, the host reads `/proc` for each ancestor of an opening client.
- **Test.** `tests/cluster/test_lost_locks.py`.
