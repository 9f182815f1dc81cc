# Histories that no design can tell apart

The [fault model](../docs/reference/guarantees.md#fault-model) has one assumption for each case below. In each, two histories leave the same state on every node that can be asked, and need different answers.
The arguments are model-labelled.

| Case | One history | The other | Why it is an assumption |
|---|---|---|---|
| [K23](bugs/K23-damaged-last-batch.md), and disks that are all rolled back | A batch was acknowledged, and then damaged or rolled back on both targets during a total power loss | Power failed before its acknowledgement | Refusing both would make ordinary power cuts need `force`. An exact floor with two copies would report the loss, but restore nothing, and put the monitors into every commit: with one copy that raised the median from 1.4 to 3.3 ms ([exact-floor](exact-floor.md)). It would fail likewise once the monitors' disks are rolled back too |
| [K33](bugs/K33-torn-block-of-a-forced-copy.md) | A copy of a running disk tore a block that was being written | A saved block was damaged later | The older version is right only in the first, and may not be in the copy. `EIO` is the only answer that is right in both |
| One copy in sync | The peer returns | The survivor's disk fails first | The primary must answer before it knows. `min_copies = 2` stops writes at every outage, and the requirements ask for failover. Only a third replica avoids both |
| A stopped clock | The host was suspended, and fenced meanwhile | No time has passed | A lease is a statement about the host's own clock. Without it, each batch of cached reads needs a round trip. Writes are safe in both, because the targets check the epoch |
| A memory snapshot without its disk's | A guest sends requests based on memory from before later writes to its disk | A current guest sends the same requests | A block device sees only requests. It can refuse a restore that is declared to it, but not one within a process, or one that is presented as a new start |

## Plain export names

With a token, each of these histories ends with right data or a refusal, and has a passing test. Through a plain name the hosts get the same
processes, requests and payloads from a history that must be refused as from one that release 0.2.0 documents and must be served.

| Case | Must be refused | Must be served | Passing test with a token |
|---|---|---|---|
| [K30](bugs/K30-forking-proxy.md) | After a crash of its host, a client reconnects through a proxy that executes a new program, or on another host's socket, and flushes | A new client connects through that proxy; a tool that has seen its session fail opens the disk on another host. Each flushes | `test_displaced_client_cannot_reconnect_through_its_proxy`, `test_unknown_malformed_and_foreign_tokens_change_nothing` |
| [K311](bugs/K311-orphan-of-a-former-holder.md) | An orphaned descendant of a holder writes another disk after the lock's loss | An unrelated daemon, or a VM that the holder has started, writes that disk | `test_token_writes_no_disk_after_the_next_grant` |

The other design is to refuse both histories of each row. That has closed K31 and K419 ([ownership](ownership.md)). For K30 it ends every client whose program the host
does not know; for K311 every plain writer on a host that has lost a lock. Each would stop programs that follow the manual, to protect against a mistake that a token already excludes.
The expected failures of `tests/known_bugs` stay, as for K23, so that a change of these limits is noticed.

The former wording, "as long as each commit stays on one disk", promised too much: that disk must also take part in the restart.
