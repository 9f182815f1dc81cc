# Every fault at full load, and Ceph again

## Problem

Resumption, slow targets, spares and rolling restarts had been measured only on small clusters. Each scenario needed
a cluster and a prefill of its own, and the generator could not reconnect, so it could not tell whether a VM survives.

## Design

The scenario `fault-table` injects the faults in turn into one cluster, and waits for two copies and the last fail-back between them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How often does a client reconnect? | Every 10 ms | QEMU's 1 s and more, which would hide the host's own outage. Add that for a real VM |
| What is a VM that "lost nothing"? | After its restart it reads every write that was acknowledged to it | One without unflushed writes, which is weaker: the write-back saves most of those |
| How is a resumed VM checked? | Its model is unchanged, so every acknowledged write must be there | |
| How does a drive become slow? | The fault tests' shim, loaded only for that fault | In all nodes throughout, which changes the path that is measured |
| What stands for an upgrade? | The key rotation's three rolling restarts, with one build | Two builds; [rolling-upgrades](rolling-upgrades.md) tests those at a small size |

## Results

[The manual](../docs/reference/performance.md#faults) has the table of commit `8195fb58`. Further figures of those runs, in ms:

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Killed target: `failover`, `serving`, `reclaimed` | 74, 83, 108 | 72, 84, 125 | 52, 85, 118 |
| Silent target: the same | 675, 681, 742 | 699, 705, 787 | 692, 700, 780 |
| Resync after an outage of 4 s: duration | 5,733 | 4,770 | 5,651 |
| Longest stall during the fail-back | 34 | 35 | 53 |

- **Killed target.** 52 to 74 ms of the stall pass before the failover. The kernel presumably frees the process first.
- **Silent target.** The timeout and the reclaim alone leave 13 to 58 ms of the goal, and the backlog takes 127 to 216.
  Only a shorter `target_timeout` would meet it. The thresholds for slow targets derive from that, so it was not changed.
- **Resync.** One target is then the primary of all shards, and copies too. The median rises from about 1 ms to between 3 and 8.
  The share of the queue on its threads and that of the joiner's rate limit were not separated.
- **Paused host.** 26 to 33 of its 38 VMs failed, and each had really lost a write. A disk of this load nearly always has data
  younger than `host.dirty_timeout`. The goal is met, but only `--write-through` lets a busy VM survive a fence.
- **Spare.** Most of the 67 s presumably went to the survivor's verification, which a delay of 2 s does not hide as that of 10 min does.
  The stall of 714 ms came 6 s into the copy, and was not traced. The spare has no CPUs of its own.

An earlier run had 5.3 cores of steal time, and proves nothing: p99 33 ms and a stall of 139 ms before any fault, and for the restarted host
no failed VM, 1,471 ms for its disks and 420 ms for others.

## Wrong guesses

- **That the shared disk gets a paused host fenced.** It does at a small size. In that earlier run the host's clients got no reply for 60 s, presumably because
  the shared blocks were in direct mode and nobody waited for it. The scenario now restarts one of its VMs elsewhere, and three runs passed.
- **That the shim works at full size.** It took the last two arguments for the role and the name, and a node with placed threads ends with `--cpus`.
  So the drive never became slow, and runs 1 and 2 ended there with a timeout, before the later faults. Run 3 omitted it. The shim is fixed, but the
  quiet machine's time was over. With 37,500 ops/s on one data thread and four busy cores, one run had the exclusion after 2.07 s, and a p99 of 3.3 ms
  both before the fault and from 3 s on. With 18,750 ops/s, an unreadable store was excluded after 0.92 s, and was in sync 4.1 s after its repair.

## A recovered target rejoined late

After a slow drive's repair, the second copy returned after 27 and 30 s in two small runs, and after 11 s in others. The events of one showed two causes.

| Cause | Cost | State |
|---|---|---|
| Shards that had lagged behind the slow drive still took turns, and each waited for its fail-back | 8 s | Fixed in `0fc544b4`: the recovery ends the turns, and the retry's backoff of 8 s. In the simulator six data shards are then in sync within 1 s; before, one was |
| A shard that waits for its turn writes nothing, so its slow samples stay for 10 s | 9 s, by inference | Open. Another thread's fast samples could overrule them, but a drive that lacks only bandwidth would then flap |

The turns and the backoff would also add up to the 17 and 20 s of [slow-targets](slow-targets.md#what-remains). That case was not repeated.

## Rejected: ticks at the deadline

The leader needs a follower's observation of a silence, which waits for the follower's tick and then for its own: up to 120 ms.
Small runs failed over after 659 to 774 ms. Commit `4799a936` ends each monitor's tick at the deadline, and acts on the observation at once.
In the simulator all of 16 phases were then excluded within 715 ms, against 14 before.

`aa1c4272` reverts it. Ten simulated tests failed with it, and there was no time to run them without it or to examine them. Eight need one proposal for all shards, and it makes two.
In one K401 no longer occurred. In `Saturation.HostsThatAreLateTogetherAreNotFenced` a host was fenced, so that rule may depend on timing.
At full load the failover came after 675 to 699 ms anyway.

## Ceph

The comparison now alternates the small cache's reads too, and has lost the rows with one host and with a cache that holds the whole disk.
Runs of 13 s were the longest that fitted. `flushed-writes` fell from 8.5 times Ceph in [runs of 3 s](figures/ceph.md) to 3.2.
The disk's throttling is the presumable cause. Three alternating runs of 13 s on another machine show no loss of that size, but their steal time
was 2.5 to 10 cores, so they cannot exclude a small one:

| `flushed-writes` | `328edd5` | `bc4dd622` |
|---|---|---|
| On the disk, 1,000 ops/s | 157, 159, 145 | 156, 128, 146 |
| KB per operation, on a new store | 10.7, 10.9, 10.7 | 12.7, 12.9, 12.6 |
| In memory, 1,000 ops/s | 204, 287, 261 | 266, 228, 164 |
| CPU time of hosts and targets in memory, us per operation | 50, 42, 44 | 36, 39, 44 |

## Not done

- A stall of 8 s without a fault ([promise-check](promise-check.md)) did not recur. K56, K58 and K287 are unchanged.
- A host that crashed, was fenced and missed a failover joined only after 5 s. The guess that its drain waits for every shard although one has failed was incomplete. The drain had no view, and addressed the former primary,
  which keeps a host's connection as a standby and never answers. The host now receives views during the drain, without asking for an epoch, and a newer shard epoch ends that shard's drain (`test_drain_does_not_wait_for_a_former_primary`).
- With stores of 3 GiB, a host had only 154,000 to 165,000 locks after writes to 200,000 extents, and with 6 GiB all. That was not traced.

## The second series

[The manual](../docs/reference/performance.md#faults) now has commit `e903a3dd`; the results above are those of `8195fb58`. All rows had first passed twice at a twelfth of the size,
which needed `--scale` to divide the lost host's locks too. The spare now gets the CPUs of the target that it replaces.

**Pacing of the copy.** One full-size run each, with `target-killed`:

| Share of the foreground's bytes; window of a busy shard | Resync, s | Its p99, ms | p99 before; with one target |
|---|--:|--:|---|
| 1/2; 64 KiB, which is kept | 5.1 | 15.9 | 4.5; 3.9 |
| 1/16; 32 KiB | 11.7 | 7.9 | 3.6; 4.2 |
| 1/16; 16 KiB | 20.0 | 6.2 | 2.9; 3.4 |

Each is only a change of two constants in `copy_pacer.h`. Half of the p99 costs over twice the time with one copy, and even four times that time misses the goal. One target alone nearly
doubles the p99 already. The first row has a change of its own: the writers' grant no longer comes from the copy's controller, which reacted to a queue of 10 ms and probed at 1 MB/s.
The p99 was 19 to 80 ms before it and 7 to 16 after it, but other changes lie between those commits.

**The spare's stall** recurred in all three runs, 6 to 8 s into the copy. I had suspected a fail-back whose pause expires. At a quarter of the size, it began with the metadata shard's
`in_sync` event, and ended 1 s later, with a longest stall of 532 ms. That shard's hand-over at the end took only 40 ms. So metadata commits are slow just after the joiner has published
its staged copy. Whether they wait for that publication or behind the copy of the data shards in the same log is open.

**A silent target** fails over after 693 to 768 ms, and the last reclaim takes 80 to 100 ms more. Only a shorter `target_timeout` would meet the goal, at the risk of needless exclusions.

**An idle copy** was not measured on a quiet machine. On four busy cores, 2 GiB of whole extents took 4.1 s, which is 520 MB/s against a goal of 1,000. The profile was flat, with memory copies first.
Under the full load the spare copied 257 and 385 MB/s.

**A recovered target** was in sync 24 to 27 s after its slow drive's repair. In F2's reproduction the longest flush took 0.61 s, and the monitors cleared the mark 2, 13 and 15 s after the
errors; the resync then ended at once. That fits the slow samples that stay for 10 s.
