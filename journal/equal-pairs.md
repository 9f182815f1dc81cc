# Scaling on equal pairs

[Two series](scale-out.md) reached 0.38 and 0.42 of linear on 16 pairs. Their links carried 50 to 419 MB/s, so they could not
tell the product's scaling from the machines' differences.

## Questions for separate machines

1. Does a cap on each target's link make pairs equal, and how close does one pair come to that cap? Smallest cluster: two
   single pairs, with two machines of hosts each.
2. With equal pairs, what do 2, 4, 8 and 16 pairs carry, as placed by `disk create` and after `pair balance`? I expect 0.6 of
   linear at 16 before the balance, because the shared disk adds half a pair's share to pair 0, and 0.9 after it. Smallest
   cluster: 16 pairs, whose parts also run the smaller sizes.
3. Without the cap, does the same traffic over plain TCP (`measure_network.py`) bend as fencevol does? The same cluster.
4. Do 1,024 hosts and 32 pairs carry 1,000,000 ops/s through the four faults, and does plain TCP carry that rate there?
   Smallest cluster: a machine for each target and for each 16 hosts.

[Performance](../docs/reference/performance.md#separate-machines) has the tables. The main job on three pairs had a working set of 3 GiB.

## Method

Targets and hosts had 4 cores in the capped runs, and all machines 8 in the others. Steps lasted 8 s, and rose by 4 to 17%. The working set was 256 MiB for each
pair at 40 MB/s, 96 MiB at 20 MB/s, and 128 MiB with 32 pairs, far below the main job's 8 GiB. The rate counts even if a lower step had a backlog.

A backlog now includes the shared disk's p99. Its writes are 3% of all, so the old rule missed it: the first 16 pairs passed 192,000 ops/s while that disk
completed 96% of its requests. I applied the stricter rule to every capped run, which made that 184,000. The uncapped series keeps the old rule.

## 1. A cap makes pairs equal

Five single pairs carried 13,000, 13,000 (in steps of 1,000) and three times 13,500 ops/s, against 20,000 to 120,000 without a cap. At 13,000 a target received 38.7 MB/s
of its 40, so fencevol is at that roofline: 3 KB for each operation, of which 2.87 are the written data.

## 2. What bends the curve

| Limit | Whose | Evidence |
|---|---|---|
| The shared disk's pair gets a full share of other disks too | Ours | At 128,000 ops/s on 16 pairs it received 40 MB/s, and the median target 26. Single runs gave 0.52, 0.52 and, at 20 MB/s, 0.60; I had expected 0.6 |
| After balancing, the same pair, by the remaining 5% | Ours, within the goal | At 184,000 it received 39 MB/s and the median 35 |
| Starved machines stall even below the cap | The machines' | At 160,000 in the two worse runs no target received more than 33 MB/s, yet one pair's echo took 0.8 and 1.2 s. Some targets had 2.3 to 2.5 of 4 cores stolen |

**Wrong guess: 40 MB/s is below every machine's rate.** It was on the first machines, but not 40 minutes later. Replacing the nine most starved targets did not help, because
other machines then had the steal. At 20 MB/s, 16 pairs reached 0.91 on those same machines. Eight pairs reached 0.83 there, and ended with an echo of 0.46 s below the cap.

| `pair balance` | Result |
|---|---|
| First run on 16 pairs | The overload had degraded pair 0, so the command probably skipped it. It moved 11 disks, and pair 0 was overloaded again. I lost that run's rates, because I released the machines before checking the copy of the results |
| **A degraded or full pair is a source** | Chosen, with a unit test. The script now also waits for health, so this change's own gain is not measured |
| `--jobs 32` | 171 moves in 55 s, but they filled pair 0's link, and its targets were excluded. The script now uses the default of 2 |
| The default, at 20 MB/s | 183 moves took over 2 minutes, and the run reached its timeout before the balanced steps. The next run used `--balance` instead |

It moves so many because it must remove most of pair 0's quiet disks. Automatic balancing is still not built, for the [reason given before](scale-out.md#placement).

## 3 and 4. 1,024 hosts

Both attempts chose 132 of 156 machines by a short run of plain TCP. Question 3 was asked only at this size and for the main job.

| Attempt | Result |
|---|---|
| 1 | Plain TCP had a p99 of 0.27, 0.49, 2.7, 7.3 and 5.3 s at 320,000, 480,000, 640,000, 800,000 and 1,000,000 ops/s. fencevol never reached its load: all 64 generators created disks in pair 1 first, and four commands timed out after 120 s. That pair apparently took 2.5 s for a command, and the others 0.55; I did not find out why. One monitor, with 1.9 cores of steal, fell silent twice |
| 2, with the generators in different orders | It passed. 40,000 disks were created and prefilled in 78 s |

At 400,000 ops/s the p99 was 183 ms, and 4,080 ms over plain TCP. At 1,000,000 the median target received 88 MB/s and used 2.3 cores, with an echo p99 of 20 ms. The worst had 4.5 cores of steal and an echo p99 of 707 ms. Plain TCP, minutes later,
had a p99 under 0.5 s in 22 pairs and 0.8 to 12.7 s in the other 10. The disks wrote 609 MB/s or more, with synced writes of 1 MiB.
Plain TCP is no lower bound for each step: it has no flow control, and the steal moves. It only shows that these machines do not carry the rate.

| Fault at 640,000 ops/s | Completed in its step | p99 on the median machine | Longest stall |
|---|---|---|---|
| None | 99.9% | 398 ms | 4.5 s |
| A target | 100% | 196 ms | 3.1 s |
| A pair, for 7 s | 99.2% | 63 ms, of the completed writes | 7.2 s, and 12 s in the next step |
| 16 hosts | All, in the step after the restarts | 171 ms | 28 s |
| The leader | 100% | 405 ms | 6.7 s |

The stalls without a fault hide those of a failover. The 16 hosts were fenced in each pair only once something waited for them there, between 1.5 and over 20 s after their end. Why the restarts of their
VMs were spread over 33 s is not traced. That commit gave a silent group of hosts 5.5 s, which is now 3.5; the later runs with 512 hosts had the lower value, and those that ended fenced nobody.

18 steps of the recoveries had a backlog. There were 214 exclusions of a shard, of which the kills explain about 14. The three most starved targets had 112, so the cluster took over 2 minutes to be healthy in all pairs at once. K730 now names that.
The restart of all 1,024 hosts before the read-back cost the monitors of pair 0 their quorum for a moment, and took 38 s.

## Not built

- Smaller heartbeats. One has about 570 bytes, so each monitor received 135 MB/s. Compressing a host's batch should save most of that.
- Balancing by each pair's speed. On these machines the slow pairs changed within minutes.
- A run with 3% of 1,000,000 ops/s on the shared disk. By calculation its primary would send 126 MB/s, which is three times the median target's rate.
