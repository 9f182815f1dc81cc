# Jitter is no queue

## Problem

[On separate machines](time-table-machines.md), a machine of hosts that was starved of processor time had a p99 of 2.8 s, against 0.1 s on most others. Its round trips to the primaries took 10 to 40 ms, and its busiest disks'
flushes then waited 0.4 to 1.1 s in the host. [The host's controller](fair-scheduler.md) took that delay for a standing queue, and aimed at twice the lowest round trip plus 1.5 ms, which such a path rarely has. So it stayed
near its minimum rate, and the delay did not fall.

It has a rule for that: a delay that the minimum rate does not lower is latency. But one fast round trip restarts the rule's timer, and undoes its result.

## Options

In the simulator. The jittery link draws a new latency every 5 ms, with a mean of 8 to 30 ms, and is far from full. The overloaded link carries 80% of its load, and has no jitter. The rows' tests differed in their rates, so
compare only the two p99 of one cell. Times are in ms.

| Option | Jittery link: p99 of all disks, and of the quiet ones | Overloaded link: the quiet disks' p99 |
|---|---|--:|
| Before | 952, 52 | 8.9 |
| No limit in the host | 52, 46 | 114 |
| Tolerate twice the mean delay's distance from the lowest | 331, 328 | 36 |
| The same without ramps, or measured only without a limit | 1,023, 366 | 12 to 16 |
| Detect latency from means of 100 ms, and keep it | 936, 186 | 10.7 to 116 |
| Under 32 blocks in flight are no queue | 53, 54 | 10.5 |
| **Under 64** | **52, 46** | **9.6** |
| Under 128 | 52, 46 | 18.7 |

I expected a measure of the jitter to work, as in TCP. But the controller's own oscillation counts as jitter, which raises its target and so the oscillation. Better detection of latency comes too late, because the backlog forms in
the first half second, and it mistakes a slowly draining queue for latency. Counting the blocks in flight needs no guess, and is [what the primary does](disk-overload.md#the-queue-stays-at-the-hosts). The other options were a few lines each, and are not in the history.

`JitteryLink.DelaysTheBusiestDiskNoMoreThanTheOthers` fails without the change.

## Its gain on machines

The full main job, with a switch that gave half of the hosts of every machine the change, in the same seconds. The halves swapped after each step of 15 s. Three machines of hosts had 3 to 4 of their 6 cores stolen.

| Saved write p99 of the half, ms | Step 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|
| Without the change | 12,343 | 5,155 | 4,343 | 7,765 |
| With it | 8,690 | 654 | 781 | 2,704 |

The medians were equal. In step 1 a pair was slow too. On other machines, a step with the change on all hosts had a p99 of 205 ms over all machines, although one had 5.2 cores of steal. Plain TCP had 127 ms just before.
The change does nothing for a starved target: a later run of 30 s had 1,320 ms on the median machine, and plain TCP 1,520.

## Cost

Each session may keep 256 KiB in the queue of a link that many hosts share. With the main job's 24 busy disks on one link that is 6 MB, or 5 ms at 10 Gbit/s and 50 ms at 1 Gbit/s, by calculation.

Measured with the link of one machine of eight hosts capped at 45 MB/s, about 80% of its usual traffic, in alternating steps of 8 s. That machine's saved writes, in ms:

| | p50 | p99 | Quiet disks, p99 | The same on the median other machine |
|---|---|---|---|---|
| Without the change | 79, 24 | 679, 292 | 428, 104 | 215, 78 |
| With it | 65, 67 | 531, 331 | 367, 342 | 308, 73 |
| No limit in the host | 185 | 1,762 | 1,476 | 188 |

So on a link that is really overloaded, the quiet disks can wait up to three times as long as before, and a quarter as long as without a limit. I accept that, because the p99 of all disks is unchanged there, and jitter was in every run.
