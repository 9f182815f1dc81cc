# Plain writes are write-through

**Problem.** P7 says that a client that has lost a write sees no later success. For a plain name the host knew the client only by its process, and each review found another way
to reconnect as a different one: another host, a proxy that forks, a proxy that executes a program, a renamed host ([K30](bugs/K30-forking-proxy.md)).

| Option | Result |
|---|---|
| Recognize more proxies, by name or by the kernel's flag for a fork without `exec` | The earlier design. It is a guess that grants, and was wrong for each new proxy |
| Cache the writes of QEMU, which the other hosts of its machine can recognize | Cheaper for VMs with plain names, but still wrong after a rename of the host or the loss of its runtime directory |
| Refuse a disk after a crash until the operator confirms | Each crash would block that host's disks, also shared ones |
| Commit each plain write before its reply | Chosen. The client has nothing to lose, so P7 needs no identity |

The exceptions report a broken connection instead of reconnecting: `fio`, `nbdcopy`, `fencevol*` and library handles. A client behind a proxy names its token at each reconnect,
so a proxy with a token is now cached; it was write-through before. Block servers stay write-through with a token, because their user may continue with another token.
`qemu-img convert` is write-through with a token too, because it exits with 0 without a flush.

## The cache stays tested

The fault tests' clients reconnect on purpose, and their checkers know the rules of plain names, which differ from those of attachments on shared disks. Porting them to tokens would have changed
what they check. They are therefore named `fencevol-fault-client`, and the simulator's clients, the process of pytest and the Python benchmarks have such names too. No request, limit or seed
changed. `test_tokens_and_the_clients_of_tests_and_benchmarks_lose_unflushed_writes` shows that they lose writes in a crash. The main job's generator is `fencevol-bench`, so it is cached as before.
A first trial left the cluster tests' long-lived `qemu-io` write-through. Only three cases failed, which was the warning: dozens of others had silently lost their unflushed writes.
It is now named `fencevol-qemu-io`, except in those three, which test QEMU's recognition by another host and now expect the write to survive. Two guest tests of snapshots use tokens.

## Cost

On a busy machine, in three alternating runs of release 0.3.0 and of this rule:

| Operation | Before | After |
|---|---|---|
| A plain write of 4 KiB, one at a time | 0.04 to 0.05 ms, with 15 µs of the host's processor | 1.4 to 1.6 ms, with 91 to 100 µs |
| The same with a token | 0.04 to 0.05 ms | 0.03 to 0.04 ms |
| `qemu-img convert -t writeback` of 128 MiB | 0.43 to 0.82 s | 0.72 to 1.11 s |
