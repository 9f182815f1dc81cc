# K30: Behind a forking proxy, a flush succeeded after writes were lost

- **Found by** reasoning in an audit of the manual; the clients tester, a model, showed it with `socat ... fork`.
- **Symptom.** After a crash of the host, QEMU reconnected through a new child of the proxy, and its FUA write succeeded although an acknowledged write was gone.
- **Cause.** A client is a process, and the process that had become stale had exited.
- **Fix for socat.** A connection of a `socat` whose parent is a `socat` also counts as a handle of that parent. The parent becomes stale at a fence or crash, and its later children are refused.
- **Rejected.** Treating every process that was forked without an exec as its parent. It would refuse the new workers of any long-lived program, which the manual promises to serve at once.
- **Fix for other proxies and `nbd-client`.** The bytes of their reconnect equal those of a new client, so the host can neither refuse the one nor serve the other selectively. But it
  can have nothing to lose: it commits each write of such a process before the reply. That applies to every process that was forked without an exec, except QEMU's programs
  and `fio`, and to a list of names. New processes are still served at once. The machine had no NBD driver, so the test uses a process that only has the name `nbd-client`.
- **Rejected.** Failing a flush on a connection without a write of its own. A guest's next request is as likely a write, and its next flush would then succeed.
- **Tried.** Write-through for every program that the host does not know. It was built and run on 77 cluster tests: 74 passed, and three had not ended after 150 s, for a reason that was not
  examined. It was not kept. It would make every write of every application wait for a commit, would leave the tests' own clients without unflushed writes, and would still not cover a QEMU on another host's socket.
- **Fix for another host's socket.** A process reaches that directly only if both hosts run on its machine. At the first open of a disk by a program of QEMU, a host now reads the registry
  files of the other hosts, and refuses the process if one of them has its record for that disk. The client summaries in the volume would not do: their read waits for a silent host.
  The rule leaves out `qemu-img` and other programs, which use two hosts at once on purpose; the file of a host that has crashed shows such a client as open too.
- **Not fixed.** Those programs on another host's socket; a QEMU whose first host has lost its file, or has another PID namespace; an unknown proxy that executes a program for each connection. Behind
  other proxies an old VM also counts as a new client, so its first write can take the disk from its successor. Behind a proxy no fix is possible: the host gets the same process and bytes from
  a reconnect, which it must refuse, as from a new client, which it must serve. That needs a session identifier from the launcher, for example in the export name.
- **Cost.** After a fence or crash, socat must be restarted before it can open that disk again. Each write of a write-through client takes as long as one with FUA.
  One QEMU process can no longer have one disk through two hosts, and its first open of a disk tries to read one file for each other host.
  The fault tests' clients fork, so they now run under a name that keeps their writes in the cache.
- **Tests.** `tests/cluster/test_hidden_clients.py`. `tests/known_bugs/test_unrecognized_clients.py` is an expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed for tokens and known proxies** (`tests/cluster/test_relayed_clients.py`). Through a plain name, an unknown program that changes its process or host still looks new.

## Since [plain writes are write-through](../plain-write-through.md)

- **Found by** model testers again, as three histories: a reconnect to another host, a proxy that executes a program for each connection, and a renamed host (J18).
  `qemu-img convert` also reported success for a copy that was not saved (J26).
- **Cause.** A plain client had unflushed writes, and only its process connected them with its flush.
- **Fix.** A plain write is committed before its reply, except for programs that never reconnect. So are the writes of `qemu-img convert`, even with a token.
  An alias admits only programs that are known not to be proxies.
- **Tests.** `tests/cluster/test_write_through_clients.py`.
- **What remains.** A displaced client that looks new can write again, which is [K1120](K1120-displaced-client-looks-new.md). A copy of a shared disk is still of no single instant.
