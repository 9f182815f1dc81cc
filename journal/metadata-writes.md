# What a first write costs in metadata

## Problem

The fleet's targets get 6.1 KB for each operation, where two plain copies take 5.6, and [the drive is the limit](time-table.md). The hosts' data is already minimal: 686 blocks for 700 writes,
because rewrites coalesce. The rest that hosts send is metadata, nearly all for the 1,000 first writes per second.

A first write usually met a map block without a [write intent](metadata-repair.md). It wrote the journal, and that block and its mirror with the intent. The checkpoint then wrote both again, only to clear the intent.
An intent pays from a block's third change within a checkpoint interval, and the fleet's map blocks average half a change.

## Options

Counts for each first write on one target, from `fencevol statistics`. The fleet ran at `--scale 8 --rate 20000`, for 40 s after a warm-up of 60 s, which lets the prefill's large batches shrink. Its rate of first writes is the full one.

| `fleet` | Blocks | Records | Result |
|---|--:|--:|---|
| Before | 4.83 | 2.74 | |
| **A: a block whose previous change is over 1 s old is written in place without an intent** | 3.86 | 2.27 | **Kept.** 1% of the fleet's bytes |
| A, and batches grow to 32 extents if they are refilled within 10 s | 3.57 | 2.17 | Dropped: 0.3% of the bytes, for four times the reserved extents |
| A, and a `host.checkpoint_timeout` of 30 s | 3.08 | 1.87 | Not the default: a lost journal would damage more map blocks |
| The journal block in the same record as the map block | | About 1 less | Not built: both already share a message and a log write |

The floor of this format is 3 blocks: the journal, the map block and its mirror.

One disk's `first-writes` has the opposite problem. It fills half of the journal every 15,000 writes, and each such checkpoint cleared 2,000 intents that the next writes set again.
Three pairs of runs, in memory on a busy machine; the two versions of a pair ran at the same time on the same cores.

| `first-writes` | Before | **B: a checkpoint for space keeps the intents of blocks that changed within 1 s** |
|---|---|---|
| Metadata blocks for each write | 0.52, 0.58, 0.56 | 0.27, 0.30, 0.28 |
| Metadata records | 0.25, 0.26, 0.27 | 0.011, 0.012, 0.011 |
| Host's us | 22.9, 22.6, 21.2 | 21.3, 20.7, 19.9 |
| Targets' us | 45.9, 37.2, 35.3 | 42.9, 31.2, 31.7 |
| Writes per second | 28,400, 24,400, 24,400 | 29,100, 26,700, 26,300 |

A alone changed nothing there, and B does nothing in the fleet. The host's profile stays flat, so 150,000 first writes per second remain out of reach of one thread.

## Costs

Neither changes a format. With A, a lost journal damages fewer map blocks. With B, an intent can stay for up to 6 s after its block's last change, where it was 5. A burst that follows an isolated change writes its block three times, not twice.
The host remembers the time of each such block's last change for ten minutes. A block without one gets an intent at once, since a new disk or a new region is usually filled in a burst.

## Wrong guesses

- I had counted 6 blocks for each first write from the code, and expected 2.5% of the fleet's bytes. By calculation, a fifth of the first writes already found an intent.
- A first run showed no gain from larger batches at all. The prefill had left batches of 256, so it had no refill.
