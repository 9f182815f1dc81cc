# What a spare proves before it replaces a target

## Problem

An assignment refuses the failed target for good. Model testers found four ways in which it preceded its evidence: [K906](bugs/K906-damage-after-the-verification.md), [K1000](bugs/K1000-one-failure-uses-every-spare.md),
[K1001](bugs/K1001-unsuitable-spare.md) and [K1002](bugs/K1002-ready-spare-is-not-used.md). Options without a figure were rejected by reasoning.

## When the store is read

A device takes about 17 minutes for each TB. The holes of a file are skipped.

| Option | Finding |
|---|---|
| After the assignment, as before | A used drive locks the target out |
| Only at the spare's start | The fastest replacement, but the format would overwrite whatever was written there in the months between |
| At the start, and after the assignment | The same data then locks the target out |
| **At the start, and before the claim** | Chosen. The spare then writes the superblock of an interrupted format, so the format reads nothing. A replacement takes as long as before, and the target can return during the check |

## Which spare is large enough

| Option | Finding |
|---|---|
| At least the survivor's capacity | The only full proof, since the data can grow during the resync. It would silently end the protection of a half-empty pair whose spare has 96%, as the manual allowed |
| **90% as before, and if it is smaller, data of at most 90% of it** | Chosen. A resync that the data outgrows counts as a failure, so the next spare takes over |

The offer has the largest capacity of any layout of its size. Otherwise a spare of the size of a grown store would count as smaller.

## A target that is in sync for some shards

| Option | Finding |
|---|---|
| The claim removes it from the in-sync sets | Its peer is the backup of some shards, and verifies none of those. The exclusions would also be unconfirmed, which `spares.pml` refutes |
| A new `ReplacementState` that makes it leave | A new wire version and state format, so nothing is fixed before `upgrade finalize` |
| **The monitors drain it** | Chosen. Targets of 0.3.0 follow a drain. `is_drained` with the state `due` is the monitors' drain, and the operator's clears that state |

## Not built

An assignment could stay provisional until the spare is in sync, with the replaced target as a source of repairs. Only that would cover damage during the resync, and a spare that dies in it.
It contradicts the promise that the replaced store stays unchanged. The repairs alone were built later, from a recovery in memory ([K1268](bugs/K1268-damage-after-a-spares-assignment.md)).
