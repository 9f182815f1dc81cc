# K980: Pipelined trims, block status or a burst of opens got a host fenced

- **Found by** the stress tester and the tester of guards, both models.
- **Symptom.** One client blocked its host's event loop for 3 to 10 s. Other clients lost their locks, or the host was fenced.
- **Cause.** Nothing bounded the requests and opens of one turn. Each trim or block status visits 4,096 entries of each layer, and each open visited all clients of its disk.
- **Fix.** All of them are steps of the [work scheduler](../bounded-turns.md). An open visits only the clients that are releasing their locks.
  `bench/measure_floods.py` then found four more, on 8,160 connections. Concurrent opens of a disk each read its 32 layers, and had not ended after 60 s; now the first one does, and all take 10 s on an overloaded machine.
  The probes of opens put a scan of all connections into each turn; a scan of over 1,024 is now followed by a pause. The input budget cancelled all receives at once, which took 0.2 s in the kernel; it now does so in batches.
  A probe closed all sockets of a killed client, in turns of up to 1.4 s; each close is now a step. The last two causes share a linear search in io_uring; that of the closes is inferred.
- **Cost.** One zero-delay timer in each turn that starts a request. No clock read or system call is added to a read or a write.
  With over 1,024 connections, an unlock or an open can wait 3 µs for each of them. With 8,192, the input budget can be exceeded by 8 MiB.
- **Tests.** `BoundedTurnsTest`, `WorkSchedulerTest` and `tests/cluster/test_floods.py`, which replaces the expected failure: it tests the order of two requests instead of a processor time.
