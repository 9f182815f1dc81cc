# Witnesses of a lost move

## Problem

[The hosts' record of a move](history-ids.md#the-hosts-record-of-a-move) let the peer's log stand in for a majority of the hosts, and blank hosts count as reports. Each concession is safe alone. With a blank target, both
fail ([K924](bugs/K924-lost-move-with-a-blank-witness.md)). The options were compared by reasoning.

## The quorum

| Option | Finding |
|---|---|
| No write after a move until most hosts have recorded it | With one of two hosts stopped, a spare would stop all writes |
| Blank hosts never count | Hosts without a drive would need the operator after every power cut |
| The cold start itself waits for all hosts if a target is blank | One dead host would stop running VMs after a reboot of the monitors, and `config apply` cannot commit in a cold start |
| **If a target is blank, joins wait for all hosts, and half must have a record** | Chosen. Every write passes through a host, which records the move. A blank target means that an operator has just replaced a drive |

A marker for the blank target enters `unrecorded_moves` ([K1331](bugs/K1331-resynced-target-cannot-serve-alone.md)), which outlasts its resync and another power cut, so the view needs no new field. A host's record now names the volume even without a move. A blank host does not write it during the cold start or the check,
because it would then vouch for the view in question. The first build missed that hosts receive the view during a cold start, which `test_blank_hosts_are_no_witnesses` showed.

What remains: both targets have logs that agree with the old view, and every node that knows of the move is blank or absent. That equals an ordinary power cut.

## Late evidence

A host's later record was adopted, so that an overridden move would not block each later cold start. It now stops the service, unless a shard's `override_epoch` is of a later cold start than the move. Raising `last_move` at each override
would do the same, but the hosts would then also refuse the current drives when an operator puts them back after a mistaken `force`.

A spare's higher `replacement_count` alone was the first idea for its evidence. A spare that is left from another volume, or that was overridden, has one too, and would stop the cluster whenever it runs. Its logs tell these apart, so the monitors
answer it without granting anything, which lets it open its store.
