# Spares

## Problem

A target that was dead for good left one copy until an operator changed its address in the file and ran `config apply`.
That manual replacement was already safe: it is a move to a blank machine. What was missing was who decides, and an identity that survives a cold start.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who assigns a spare? | The spare syncs one claim, and that pair's leader grants it | A table in pair 0: its outage would block every pair's replacement, and no transaction spans two pairs |
| What does a spare poll? | One small request to each pair's leader, every 2 s | The full status, which has an entry for each of up to 4,096 hosts |
| What identifies a target? | Its name, once `replacement_count` is not zero | The address, which a cold start does not check. The count alone, which a target of the file does not know |
| When does the survivor verify its copy? | After half of `spare_delay`, and only if a fitting spare runs | At every exclusion, which reads the whole sole copy during each reboot of its peer. After the delay, which adds that time to the one-copy window |
| Is `replacement_count` logged on every shard? | Not by itself: each shard already logs the view of a move | A new record, which would expose no further old view |
| How does `force` readmit the old target? | The leader hears it for 3 s after each request, and the override renames the entry | A separate command first, which a cold start would refuse |

`models/spares.pml` has 5,617 states. Each of its six variants, without one rule, fails.

## What it exposed

- `target grow` used the cluster id of pair 0 for every target. It now runs in the target's pair.
- `cluster down` stopped one role at a time, so a spare in use would have outlived its peer, and been left as the only copy.

## The store of a refused target (K741)

A replaced target opened its store at each start, which rewrote the last batch, took a checkpoint and prewrote free segments.

| Option | Verdict |
|---|---|
| A read-only mode of the store until `force` | Rejected. Recovery, checkpoints, compaction and prewriting would each need it |
| Wait for a view from a majority | Rejected. Only the leader hears a target that `force` readmits, and a minority of the monitors needs the targets' reports |
| Open the store once any monitor has acknowledged a heartbeat | Chosen. It also covers a target that is refused for its release, its address or a second process. The log replay no longer overlaps a time in which every monitor is down |

A test of a torn log then showed an older bug: such a target could never be forced. Its recovery waited for the floors in a view from a majority, which refuses it.
A target that has lost power under load often has such a log, and it is forced only when it is the last copy. `force` now tells it directly to open its store, without known positions,
once its successor is down. That request waits for the recovery, however long it takes.

## Limits

The failure's duration is a timer of the leader. The view keeps only `planned` and `due`, so a change of the leader can at most double the delay.
A resync that starts again and again, but never ends, restarts that timer.
