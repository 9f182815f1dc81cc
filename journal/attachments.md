# Attachments

## Problem

A host inferred a client's identity from its process, its command line and its NBD cookies, and a
migration from the order of opens. About twenty known issues were wrong inferences, such as K30, K31,
K419, K443, K493 and K627. [The manual](../docs/reference/attachments.md) has the rules that replace them.

## Decisions

These options were compared by reasoning, unless a number or a test is named.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Key of an owner's claim | A random id for each attachment | The token: a token can detach a stale disk and attach it again, and its new claim precedes the header update. A successor of the stale attachment would take it for proof that no write was lost. The open number: it needs a commit before the precondition's test, and that open makes the plain clients of a stopped host stale, so a refused `attach` would change something |
| Evidence during a clean stop | The reservation names the attachment id | The disk id alone: a plain reader that the owner's host suspends would vouch for an owner that has crashed earlier. The price is two of 500 entries for each attachment |
| Concurrent attaches | The conditional header update decides, and the loser tests again | Each refuses if it sees the other's claim: both can fail |
| Outdated registry | The client summary is stored even if it lists no process, because its revision is the evidence | A summary commit in each `attach`: a missing record already counts as stale. So an attach waits for one commit instead of two |
| Where tokens are saved | One file for the host, which names each disk's pair | Only in the pairs' records: the unplug of the last disk would end the token, and a lost record would let `attach --token` revive its client |
| An alias whose token is stale | Refused until `detach` | Reuse: the old QEMU reconnects by the alias |

## Wrong guesses

- The first design let only an owner be the source of `--from`. A VM that came by `--from plain` has no
  predecessor whose `detach` hands over, so an idle disk would have stayed a successor, and blocked every
  later migration and restore. Such a token is now promoted by its own migration or `detach`.
- A test expected a VM's read through a stale `qemu-storage-daemon` to fail. It never ended: the daemon's NBD
  server closes the connection after a failed read, and QEMU reconnects and repeats it. Writes do fail.
- `disk info` first showed no attachment, because its request for statistics names no pair.

## Checks

`models/attachments.pml` has 5.6 million states, and each of its seven variants violates the assertion. It
was written after the code, and found no counterexample. It omits plain, read-only and shared clients.

The simulator's VM detects a handover from a stale owner within 37 seeds, and a restore after another owner
within 4. It runs only in seeds without overrides and full stores, and uses only owners and successors.

## Pause of a handover

The limits are 10 ms for one disk and 50 ms for 38. `bench/measure_attachments.py`, 40 migrations, four
cores, stores on disk; median, 90th percentile and maximum in ms:

| Load average of the machine's 32 cores | 1 disk | 38 disks |
|---|---|---|
| 19 | 3.9, 11.0, 13.6 | 12.9, 18.9, 28.7 |
| 190 | 5.2, 10.5, 26.2 | 17.6, 25.7, 27.9 |
| 200 | 6.2, 11.4, 16.2 | 18.3, 133.0, 291.4 |

The medians meet the limits, and the tails do not. No run had an idle machine, so the share of CPU and disk
contention in those tails is unknown.
