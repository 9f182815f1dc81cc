# Bugs in the shard server

## A direct write larger than the quota's headroom never completes

- Symptom: without any fault, a write without credit hung while the target spun (about 10% of all
  seeds, such as `--faults none --seed 87` at ca2a806; also one 1 MiB write to a 32 MiB store).
- Cause: once the quota had grown for a waiter, `serve_waiters()` stopped counting the waiter and
  lowered the quota again, before the write had been retried.
- Fix: after a waiter is served, the quota is not lowered until the next periodic rebalance.

## Healthy hosts fenced while they resent a backlog

`fencevol-bench scenario primary-ahead` with 64 hosts and a 1 GiB backlog: 3.7 s after the failover,
three running hosts were fenced for "no progress on what shard 2 waits for", and their clients got
`EIO`. A host shows progress in its pings, which share the connection with its writes. The new primary
was working through a gigabyte of resends from all hosts in turn, so a ping could wait longer than
`fence_timeout`. (This is inferred from the logs and the code; the queues were not observed.) A host's
last ping now remains valid for as long as its other messages keep arriving. A stuck host still says
so in its next ping.

## Space was promised twice after a failover or a restart (I18)

Three paths, found by reading the code. Each has a test that fails without its fix. Up to a tenth of
the store absorbs such an excess; beyond that, the log waits for space for ever.

| Path | Test | Fix |
|---|---|---|
| Quotas are not stored. After a restart, a shard whose hosts had all reclaimed took the space behind another shard's unreclaimed credit: 5,633 live blocks for a capacity of 5,267. | `SpaceCredit.UnreclaimedCreditKeepsItsSpaceAfterBothTargetsRestart` | No quota grows until every in-sync shard on the committing targets has restored its own. |
| A promoted backup keeps the quota, but granted the unreclaimed part of it to the hosts that came first: 9,344 blocks for 8,192. | `SpaceReclaim.UnreclaimedCreditIsNotGrantedAgainAfterAFailover` | No space is free during recovery. |
| A new metadata primary did not know the blocks that were admitted but not written. | `SpaceReclaim.AnAdmittedMetadataBlockKeepsItsSpaceAfterAFailover` | Hosts reclaim them, and new requests wait for every reclaim. |

The first four versions of the first test passed. Each recovering shard reserved a sixteenth of the
free space as headroom, which happened to cover the credit in those tests.

The alternative for the first path is a log record for each change of a quota. It would let one shard
grow while another cannot serve, but puts a commit before each grant and changes the stored format.
With the chosen fix, writes that need more space wait during such a partial outage.

The replay of a fenced host's journal was thought to be a fourth path; see space-limits.md.

## A closed client's write landed after the next open (I7)

- Symptom: one seed in 168,000, and one in a later batch. A read after a new open of the disk returned the value from before an
  unanswered write of a killed client, and a later read returned that write.
- Cause: every primary numbers its probes from the same value. A host that was slow to answer one sent
  the answer to the next primary, where it completed another probe with that number, and so an open.
  The takeover of a single-writer disk uses the same probes.
- Fix: a host answers only in the session in which it was asked. A primary repeats its open probes
  in a new session (`ProbeFailover.AnAnswerToAnEarlierPrimaryCompletesNoProbe`).

## With min_copies = 2, a write with one copy was read

- Symptom: in two of six such episodes of the long fault run, a host read a value that was later
  undone, and nobody was fenced. The primary lost power, its backup was promoted and then destroyed,
  and the first target was forced.
- Cause: the backup's log ended with a direct write that the old primary had not made durable. The
  new primary withheld only the writes of its own epoch. A recovered cached write was already safe,
  because its host keeps the lock until the commit.
- Fix: a reclaim lists the blocks of the host's unanswered direct writes. A primary whose epoch has
  had too few copies from its start withholds them from grants and direct reads. A dead host lists
  nothing, but it cannot be fenced below `min_copies` either, so nothing is granted.
- Not chosen: withholding every block, which stops all uncached reads after a failover; and marking
  the resent duplicates, which would make grants wait for every host's resends.
- Tests: `RecoveredWrite.IsNotReadBeforeItHasEnoughCopies` and `test_write_with_one_copy_is_not_read`.

## A host on a slow link was fenced in the middle of a write

- Symptom: seed 20696501 at 5be06b1, one of a million, fenced a host for making no progress.
- Cause: its link carried about 125 KB/s, and its pings waited behind a resent write of 230 KB. Only
  complete messages kept its last ping valid, and none was complete for 1.5 s.
- Fix: the arrival of part of a message counts too. A host that stops within a message sends nothing
  more, and is fenced as before.
- With or without that fix, a reclaim counted as progress, so a host that kept reconnecting was
  never reported. With 64 KiB/s, a write of 256 KiB and a reset every second, a waiter was still blocked
  after 120 simulated seconds. [repeated-resets.md](../repeated-resets.md) has the later fix.
