# Monitors, commands and wire versions for several pairs

One pair is bounded by one drive and one link. Each pair became a complete cluster, so the work was to let the
existing code run once for each pair, and to keep three facts consistent across pairs: which pairs exist, which
hosts are held, and whether a fence is complete.

## Channels

About 25 call sites build an `Endpoint`. Passing a pair to each would let one omission reach pair 0 silently. Instead,
`EventLoop::get_pair_loop()` returns a wrapper that offsets the channels, and a `PairContext` hands it out. Pair 0 uses the
loop itself. Wrapping `Runtime` as well was rejected: many of its virtual functions have defaults, so a new one would not be forwarded.

Processor time of the host and both targets for one saved 4 KiB write (`qemu-img bench`, depth 1, no polling, stores
in memory, a busy machine), in alternating runs: pair 0 took 329, 238 and 263 µs, and pair 1 took 249, 278 and 307 µs.
The noise hides any cost of the wrapper.

## Adding a pair

| Option | Result |
|---|---|
| Each monitor runs the pairs of its file | Needs a restart of every monitor |
| Format a majority, and let the others recover | A failed command leaves a first view with other holds or addresses on a monitor, which can later win the election |
| Keep the first view in memory until the commit | A power cut just after the commit leaves a pair without any state |
| Format every monitor, then commit in pair 0 | Chosen first. A repeated command overwrites unused first views. The cost is that all monitors must run |
| **Commit a new revision, format a majority with it, then commit in pair 0** | Chosen. A first view's version rises with that revision, so it outranks those of failed commands |

## Holds

The first idea was to commit a hold in pair 0 and then in the others. A delayed `unfence` can then lift a newer hold in pair 1
after that hold was reported. So a command reads a pair's revision, then pair 0's decision, and writes only at that
revision. `models/pair_holds.pml` verifies this in 38,449 states, and fails without any one of its five rules.

A pair that is only in the command's file fails a fence, although it has probably never existed. The monitors' disks may be
older than the pair, and its return would then revive the fenced epoch.

## Wire versions

The plan was to send every message at `View::wire_level`. That needs the view at every connection, commands included, and it
silently drops a field that was set too early. Sending each message at the lowest version that keeps its values needs no state,
and turns that mistake into a rejected frame. The level only tells the code when it may set a field.

## Command times

Seconds, in one run with 4 hosts and stores in memory. All nodes shared four cores of a busy machine.

| Pairs | 1 | 4 | 32 |
|---|---|---|---|
| `cluster up`; add one pair | 0.36; 0.43 | 0.71; 0.41 | 15.6; 3.6 |
| `status` | 0.03 | 0.03 | 0.28 |
| Create 2,400 disks; then one; list them | 0.80; 0.03; 0.04 | 1.25; 0.07; 0.06 | 7.3; 0.67; 0.75 |
| `check` | 0.26 | 0.43 | 8.1 |
| `host fence --hold` | 0.06 | 0.19 | 1.1 |
| An idle monitor after the addition: millicores; MB | 26; 23 | 60; 26 | 266; 71 |

Creation grows with the number of pairs, because every catalog is searched for each name.

## Retiring a pair

After `pair remove`, the empty pair's targets had to keep running. Without them `status` was `unavailable`, `wait`, `disk list`, `check` and
`upgrade finalize` failed, and after the next cold start the pair's filter was incomplete, so that no disk could be created anywhere.

| Option | Result |
|---|---|
| Treat every closed and empty pair as needing no targets | Rejected. `pair reopen` exists, so old disks of the monitors could show a pair as empty that has disks again, and no log would expose them |
| List the retired pairs in pair 0's view | Rejected. Two views must then agree that the pair is empty |
| An irreversible `pair retire`, in the pair's own view | Chosen. Its cold start needs no log, once a log [has recorded the retirement](review-membership.md) |

The monitors report a retired pair without targets, shards and hosts, so that health, metrics, fences and upgrades needed no case for it. Its consensus keeps running.

Two things in the pair outlive its disks. A move's other side may be unsettled; it is kept under another name, as after a rollback. And the client summaries prove which processes
lost writes there. Treating them as lost would have made every running VM stale at each restart of its host. Instead, only the open that would need the summary is refused.

Pair 0 cannot be retired, because its log records the holds and the list of pairs.

**The command was reverted**; 74f3860b and bebfe8c1 have it. A retired view compares no log, so it hid the disks of a pair that older monitor disks and `force` or `pair reset`
had reopened (K820). That is a wrong answer, and the command saved only two idle targets. A later design could record the retirement in the log of pair 0, which every cold start reads.
