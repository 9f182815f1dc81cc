# Histories that no design can tell apart

The [fault model](../docs/guarantees.md#fault-model) has one assumption for each case below. In each, two histories leave the same state on every node that can be asked, and need different answers.
The arguments are model-labelled.

| Case | One history | The other | Why it is an assumption |
|---|---|---|---|
| [K23](bugs/K23-damaged-last-batch.md), and disks that are all rolled back | A batch was acknowledged, and then damaged or rolled back on both targets during a total power loss | Power failed before its acknowledgement | Refusing both would make ordinary power cuts need `force`. An exact floor with two copies would report the loss, but restore nothing, and put the monitors into every commit: with one copy that raised the median from 1.4 to 3.3 ms ([exact-floor](exact-floor.md)). It would fail likewise once the monitors' disks are rolled back too |
| [K33](bugs/K33-torn-block-of-a-forced-copy.md) | A copy of a running disk tore a block that was being written | A saved block was damaged later | The older version is right only in the first, and may not be in the copy. `EIO` is the only answer that is right in both |
| One copy in sync | The peer returns | The survivor's disk fails first | The primary must answer before it knows. `min_copies = 2` stops writes at every outage, and the requirements ask for failover. Only a third replica avoids both |
| A stopped clock | The host was suspended, and fenced meanwhile | No time has passed | A lease is a statement about the host's own clock. Without it, each batch of cached reads needs a round trip. Writes are safe in both, because the targets check the epoch |
| A memory snapshot without its disk's | A guest sends requests based on memory from before later writes to its disk | A current guest sends the same requests | A block device sees only requests. It can refuse a restore that is declared to it, but not one within a process, or one that is presented as a new start |

The former wording, "as long as each commit stays on one disk", promised too much: that disk must also take part in the restart.
