# K30: Behind a forking proxy, a flush succeeded after writes were lost

- **Found by** reasoning in an audit of the manual; the clients tester, a model, showed it with `socat ... fork`.
- **Symptom.** After a crash of the host, QEMU reconnected through a new child of the proxy, and its FUA write succeeded although an acknowledged write was gone.
- **Cause.** A client is a process, and the process that had become stale had exited.
- **Fix, for socat only.** A connection of a `socat` whose parent is a `socat` also counts as a handle of that parent. The parent becomes stale at a fence or crash, and its later children are refused.
- **Rejected.** Treating every process that was forked without an exec as its parent. It would refuse the new workers of any long-lived program, which the manual promises to serve at once.
- **Not fixed.** Another forking proxy; a new `nbd-client` for the same device; another host's socket; a foreign open during a clean restart, for a client behind socat. The bytes of such a reconnect equal
  those of a new client, and NBD has no session identifier. A fix needs one from the launcher, for example in the export name.
- **Cost.** After a fence or crash, socat must be restarted before it can open that disk again.
- **Test.** `test_reconnect_through_a_forking_proxy_is_refused_only_after_a_loss` in `tests/cluster/test_hidden_clients.py`.
