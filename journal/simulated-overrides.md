# Overrides, deletes and shrinks in the simulator

## Problem

Trials with real processes found two wrong answers after `force`: a disk returned a deleted disk's data, and a host
kept serving a discarded write. 160,000 seeds had passed, because no seed discarded anything. The run forced a target
only if that lost nothing, never shrank a disk, and read back only the blocks that a client had written.

## How the checker knows what may be lost

| option | result |
|---|---|
| Search the forced store's image for each write's cells | Not built. Bytes in a log-structured store may be overwritten, truncated or unmapped, so presence proves nothing. |
| Compare the forced log's position with the commit notices on the wire | Not built. It trusts the position that the product reports, so it would excuse a target that drops a good log. |
| The time at which the fault generator stopped the target or copied its disk | Chosen. It needs nothing from the product. It does not require what a partial resync copied later. |

The first plan added an exception to the ordering rule of the linearizability checker. That rejects a legal case: the
forced target commits its uncommitted tail, so a write appears that reads before the override had shown to be absent.
Those reads have to be discarded too. Each volume epoch is therefore checked as a history of its own, with the unchanged
rule: its operations, the earlier reads from before the copy time, and the earlier writes, of which those saved after
the copy time may be lost. A run without a rollback has one such history, the whole one.

## Hit rates before the fix

The product is that of commit 6613bbc, whose override code equals that of a6518d9. 95% of its `overrides` seeds fail, mostly because the checker
expects the new rule that a rollback fences every host. The two wrong answers were therefore counted by temporary code
that looks only for them, in seeds 1 to 1,000 (1 to 500 in the first row).

| generator | another disk's data | a host serves a discarded write, over 1 s after the older value was read | a stopped host's client that read a discarded write resumes |
|---|--:|--:|--:|
| `overrides`; the source fails after 1 to 80 disk writes of the joiner | 1.8% | 0.4% | 13.4% |
| with a paused thread or a slow link during the resync, trims and a large new disk before it, and one host whose clients only read | 3.8% | 0.5% | 20.2% |
| with no disk command through that host either (kept) | 3.7% | 1.4% | 18.1% |
| default profiles, with the generator of the second row | 0.4% | 0 | 2.8% |

Wrong guess: a host whose clients only read commits nothing. An open and every disk command write metadata, and the
old code fenced a host that had seen any discarded commit.

## Cost

Shrinks, deletes and reads of whole disks raise the CPU time of 120 seeds from 32.8 to 35.5 s (one run each). The checker skips
blocks in which every operation wrote or returned zeros.

## What the seeds found in the fix

| symptom | cause | rate |
|---|---|---|
| The view went backwards, and no host got a lease again. | Forced monitors with empty disks restarted at term 1. The third monitor returned with a higher term and an older view, and won. | at least 1 of 1,000 default seeds |
| No disk could be opened after a rollback. | The recovery wrote a stamp block, and the store was full. | 4 of 700 `overrides` seeds |
| A regrown disk returned data from before its shrink. | The rollback kept the shrink and lost its discards. Growth zeroed only the rest of the last block, not of the last extent. | 1 of 700 |
| The same, although the shrink preceded the copy time. | Only growth zeroed the rest of a partial last block. The rollback kept the growth and lost that write. | 1 of 900 |
| A forced old copy failed reads of a block. | The copy had a torn last batch. The floor was beyond it, so it counted as durable and damaged. | 1 of 800 |

The last fix is partial: if the floor lies exactly in the torn batch, nothing tells it from a damaged one. The generator
therefore lets the target's writes complete before it copies the disk.

## Longer ranges

About 30,000 seeds from 90000001, on the source of 7db6a38, had six failures with three causes. None gave a client
a wrong answer. f6b7d55 fixes them, each with a scripted test, because a fix changes every trace.

| Seeds | Cause |
|---|---|
| 90001174, 90012988, 90015807, 90027023 | Five hosts on a full store of 4 MiB, whose pair stayed degraded. Only the first was traced. Wrong guess, from seed 802167: the journals. They had 17 blocks, and the reservations, which needed no admission either, had 47 |
| 90009305 | Monitors with an old view refused both targets at their newer addresses, so `force` did not get the newest view |
| 90009704 | A host that was fenced during its clean stop asked for a new epoch, and exited |

The mutation that makes a target trust its disk needed 3,485 seeds once the floor was exact. A schedule in which
the peer stops at the instant of the rollback brought that down to 47.
