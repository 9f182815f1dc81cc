# Review of attachments

Model-labelled. A model that wrote none of the code read it, and then tried to make two clients write one single-writer disk, or a client that had lost an acknowledged write succeed again. All runs used local clusters with stores in memory and `host.dirty_timeout=1h`.

## Random races

16 runs of 60 or 80 s, with three hosts and one disk on each of two pairs. Four or five concurrent clients attached one or both disks in a random mode, or used the plain name. Each wrote counters, read, flushed, reconnected, ran `handover` and detached. A quarter of the tokens went through socat, and a tenth of the attaches had a timeout of 3 ms.

| Event | Count |
|---|---|
| Successful attaches | 2,751: 747 without an option, 652 `--from TOKEN`, 463 `--force`, 331 `--after`, 315 `--from plain`, 243 `--read-only` |
| Failed attaches; handovers; plain clients | 11,386; 1,450; 1,595 |
| Successful writes, reads and flushes; failed requests and opens | 20,222, 16,143 and 3,243; 13,489 |
| Faults | 165 clean restarts, 145 fences, 134 host kills, 125 target kills, 84 lost runtime directories, 31 pauses |
| Writers that lost an acknowledged write | 32 of 3,703 |

The recorded histories had no violation of these rules:

- No client writes between two writes of another, or between a predecessor's and its successor's (1,006 such pairs).
- A writer reads its own acknowledged writes. Neither it nor a read-only attachment sees a change by another client.
- No flushed write is lost, and no successor of a token writes after that token has lost one.
- No write succeeds after a detach.

**Two mistakes of the test.** Three earlier runs reported five violations, all by plain clients. The checker took a process that disconnects and connects again for one client, but the host forgets it, as documented. The reports ended once a plain client stopped at its own disconnect. The first four of the 16 runs lost no write at all, probably because forked clients are write-through; the others used threads for tokens.

## Certain loss of a write

Random faults rarely lost a write, so a matrix forced it. Seven kinds of owner (new, resumed, forced, restored, migrated, from a plain name, with a successor), each with a disk on both pairs, met six faults: kill, fence, pause, kill with a lost runtime directory, kill with a target failover, and kill followed by a clean restart. All 84 attachments lost their write. Every flush, reconnect (direct and through socat), `--from`, `--after` and `handover` was then refused.

## Cases from reading the code

| Case | Result |
|---|---|
| Delete, shrink, rename or policy change of an attached disk, in three modes, with its host running or stopped | All 24 refused |
| `disk release`, then writes with a lock's token on both hosts, against an owner | The writes were refused |
| `--after` with the token of an aborted `--from plain` | Refused |
| Shared disk: the source's host crashes after `handover` and the successor's flush | **Lost the source's write. Fixed:** `handover` commits it |
| The `tokens` file is lost during a clean stop | **The attachment resumed, and no command could list or detach it. Fixed:** its record is removed |
| A plain source, or that of a shared disk, loses a write before the handover | [K670](bugs/K670-handover-after-a-lost-write.md) |
| An alias is reused while its old client reconnects | [K671](bugs/K671-reused-alias-admits-an-old-client.md) |
| `--after` follows a policy change, an exchange of names, or a second attachment of the token | [K672](bugs/K672-restore-misses-a-change.md) |

## Not tried

The libvirt hook was only read. No run had network partitions, monitor faults, power loss of targets, pipelined requests or a guest.
