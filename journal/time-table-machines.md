# Where the time goes on separate machines

## Questions that one machine cannot answer

[On one machine](time-table.md) both stores share a drive, and no link has a round trip or a limit.

1. How far is a saved write of the full main job from two round trips and a sync under the same bytes, and which phase has the difference?
   Earlier series had 2.1 to 5.3 times that limit at the p99, with a smaller working set, and nothing that divided a request.
2. Where are the knees on those machines, and does an overload or a lost machine exclude or fence a running node?

Smallest cluster: three pairs, which carried the job [before](equal-pairs.md), eight machines of hosts and three monitors. Its parts also try two pairs.

## Method

17 virtual machines (AMD EPYC): six targets with 8 cores and a drive each, eight machines of 6 or 8 cores with eight hosts and a generator each, and three monitors. The job is
the full one, with its working set of 8 GiB and the default placement. Each store has a third of 16 GiB, so that it is half full. Every read was verified, and no answer was wrong.

Traffic crosses tunnels that run on the machines' own cores. **Steal was far above 0.3 cores in every run**, up to 5.3, and it moved between machines within minutes. I replaced the worst
machines twice, to little effect. Speeds thus differ between runs and machines by more than any two commits do, and only a comparison within the same seconds proves much.

A throwaway patch records each hop. Its script joins them across machines, and uses only differences on one clock, so the two directions of a link are one phase.

## The table: 3d3a6f90, 150,000 ops/s

This is the best of three traced runs, of 20 s. The others had a p50 and p99 of 13 and 13,224 ms with a target at 3.3 cores of steal, and 11 and 3,332 with two targets out of sync.
Latencies are in ms, and those of the limits are the median machine's.

| | p50 | p99 |
|---|--:|--:|
| **Saved write, all machines** | **8.1** | **854** |
| The median machine | 7.7 | 675 |
| Its quiet disks | | 420 |
| The shared disk, through a relay | 15 | 83 |
| One byte's round trip from a host, and between the targets, in the same seconds | 3.1 + 2.6 | 11 + 18; the worst links 38 + 100 |
| A drive alone, at the 143 MB/s of one copy, 20 s later | 0.2 | 0.5 to 3.8 |
| **The limit: those two round trips and a sync** | **5.9** | **30** |
| The same writes over plain TCP, without a store, in the next 15 s | 13 | 1,150; by pair 28, 202 and 1,316 |

The median is 1.3 times its limit. The p99 has two limits. An echo has its own connection, so it never waits for the retransmission of another's data, which any design with these bytes
does. Plain TCP includes that, but is no lower bound, because the steal has moved by then.

The job has no end, so its phases are those of one request. Each cell is the mean in ms of the middle fifth, or of the slowest 1%.

| Phase | Typical | Slowest 1% | Their largest phase |
|---|--:|--:|--:|
| The client's queue, which is full of waiting flushes, and the write | 0.42 | 688 | 43% |
| Flush to the host | 0.10 | 0.19 | |
| **Held in the host by a rate limit** | 0.01 | **780** | **57%** |
| **Host to primary, and back** | **3.36** | 16 | |
| Primary, until its append | 0.01 | 0.08 | |
| **Primary to backup, and back** | **3.29** | 43 | |
| Wait for the previous log write, on the later target | 0.32 | 0.75 | |
| Its log write | 0.46 | 1.15 | |
| Commit, reply to the client, and what could not be joined | 0.25 | 0.34 | |

| Role | Computing | Sending | On the drive | Waiting |
|---|---|---|---|---|
| A host's thread | 7% | 4%, in 2,850 sends per second | Never | 89%, for requests and commits |
| A data thread of a target | 24% | 5%, in 3,800 sends | A log write is active 57% of the time; 243 MB/s for each target | 71%, for messages and the drive; it polls meanwhile |
| A machine of hosts, cores | Hosts 1.1 and generator 0.66, with their sends | 0.65 in the tunnel and the kernel, for 56 MB/s | | Steal 0.9, at most 2.6 |
| A target's machine, cores | 2.4, with sends and polling | 1.6, for 144 MB/s in and 76 out | | Steal 0.6, at most 1.8 |
| A monitor, cores | 0.18 | | | Idle |

With eight machines of hosts, 90% is the seventh.

| Phase | Half | 90% | Last | Why the last was last |
|---|--:|--:|--:|---|
| Start of 73 nodes, until all are healthy | | | 1.2 s | |
| Create, open and prefill 2,400 disks | 31 s | 50 s | 51 s | Six ended 5 to 9 s apart, whatever their steal, so they wait for each other; not traced. Other runs took 15 to 99 s |
| A machine's saved write, p50 | 7.5 ms | 9.5 | 13 | A slower machine: the last two had 2.6 and 2.2 cores of steal |
| Its p99 | 663 ms | 1,260 | 1,260 | Waiting for others: the last two had the least steal, but their busy disks wrote most to the most starved target |
| Drain after the load | 0.18 s | 0.47 | 0.50 | The same two, and a starved one |
| Flush and detach | 1.7 s | 1.7 | 2.2 | |

**The machines mostly wait, for the network: 82% of the typical saved write.** The drive has 10%, and fencevol's own threads the rest.

**Why the last ones were last.** All of the slowest 1% went to the one pair whose targets had 1.8 and 1.0 cores of steal, and 95% were of the busiest disks. That pair's link retransmitted, and commits took up to 550 ms.
But the slowest writes spent only 4% of their time on a link. They waited in their hosts, for one of two rate limits:

| Limit | Seen in the traces | Whose |
|---|---|---|
| The primary's, after slow commits | A stall of 300 to 500 ms on one replication connection takes it to its minimum of 4 blocks per second, which also holds quiet disks for up to 1 s | The network's stall, which the limit prolongs. Without it, two steps had a p99 of 1,756 and 529 ms, against 2,626 and 1,100 in the next ones: too little to decide at that steal |
| The host's, after slow round trips | On a starved machine of hosts, round trips of 10 to 40 ms held the busiest disks for 0.4 to 1.1 s, and did not fall | Ours, and [fixed](jittery-links.md) |

Wrong guess: that the kernel's congestion control, BBR, causes the stalls. Switched on the open connections, CUBIC had a p99 of 2,755, 220 and 1,320 ms, and BBR 2,667 and 932 between them. A starved link lost
4 to 5% of its bytes. The receive windows limited nothing.

## Against 49ed8567

The runs alternated, for 30 s in the first pair and 20 s in the others, which had other machines. Each cell has the median and the worst machine, in ms. Plain TCP ran right after each.

| Commit | Saved write p50 | p99 | Plain TCP p99 | Ratio | Worst steal: hosts, targets | Running targets excluded |
|---|---|---|--:|--:|---|---|
| 3d3a6f90 | 10; 148 | 738; 27,100 | 1,910 | 0.4 | 4.3, 2.4 | |
| 49ed8567 | 24; 100 | 4,340; 24,400 | 2,360 | 1.8 | 4.6, 3.1 | One, afterwards |
| 3d3a6f90 | 8.3; 16 | 81; 117 | 76 | 1.1 | 3.3, 1.9 | |
| 49ed8567 | 9.6; 16 | 1,860; 6,480 | 3,340 | 0.6 | 2.7, 2.0 | Three: before, during and afterwards |
| 3d3a6f90 | 10; 71 | 484; 4,730 | 245 | 2.0 | 5.1, 2.7 | One, in the warm-up |
| 49ed8567 | 6.6; 32 | 93; 3,420 | 74 | 1.3 | 4.4, 0.8 | |

They show no difference between the commits. The median machine is within twice plain TCP in all six. In the four runs with over 4 cores of steal on a machine of hosts, such a machine was the worst.

## Knees

3d3a6f90 on the second set of machines, with a working set of 1 GiB (4 for the boot) and `--balance`. Each row is one step of 8 to 15 s. Latencies are the median machine's, in ms, and traffic is what the median target received.

| Load, ops/s | p50 | p99 | MB/s | Limit |
|---|--:|--:|--:|---|
| 150,000 | 7.4 | 29 | 142 | Two round trips, whose p99 were 12 + 8 |
| 200,000 | 8.3 | 90 | 188 | |
| 250,000 | 11 | 166 | 234 | Plain TCP had a p99 of 3,830 half a minute later |
| 300,000 | 15 | 299 | 275 | |
| **360,000: the knee**, 98% completed | 24 | 1,400 | 299 | The targets' links: echoes of 243 ms, and up to 225 retransmissions per second. Their machines used 4.5 of 8 cores |
| Two pairs, 150,000 | 21 | 6,410 | 189 | One pair's link, where plain TCP had 11,500. Both pairs excluded a target |
| Bursts of 300,000 | 11 | 1,480 | 166 | Probably one target's 2.8 cores of steal, as the same rate was sustained above |
| Misaligned, 60,000; 90,000; 120,000; 150,000 | 7.6; 8.8; 11; 13 | 50; 1,460; 204; 375 | 114 to 253 | No knee. Each write sends two blocks, so the links' would be near 180,000. The second step had a target with 3.2 cores of steal |
| A flush after every write, 100,000; 150,000; 200,000 | 16; 17; 18 | 161; 184; 219 | 102 to 202 | No knee. Round trips are twice as long as with a flush for five writes. Plain TCP had 12 and 262 at 150,000 |
| 2,400 VMs boot on other hosts | 22 | 136 | | None at 560 MB/s. A VM's start had a p99 of 0.9 s, and 1.5 on the worst machine |
| 256 hosts, 150,000, 98% completed | 24 | 635 | 139 | Probably steal: 2.4 cores on the median machine of hosts, and 3.2 on a target. A host used 0.05 cores, and a monitor 0.29 |

| Fault at 150,000 ops/s | Result |
|---|---|
| A target is killed | Longest stall 0.16 s, as before the fault. In sync 3 s after its return; one machine had a stall of 2.3 s meanwhile |
| A pair is killed for 7 s | Its disks stall for up to 10.7 s. It is in sync 7 s after its start |
| The eight hosts of a machine are killed | Fenced after 1.5 to 2.4 s. Their 300 VMs ran elsewhere after 2.7 s, and the median machine stalled for 0.2 s |
| | **The restarted VMs had a backlog that grew to 22 s**, and fell only after 28 s. They had cold caches and shared one relay, and their new machine had round trips of 8 ms. Not traced |
| The monitors' leader is killed | No stall above those of the other steps |
| A target's machine is cut off for 6 s | Void: it had been excluded as slow 9 s before. The monitors cleared that mark while it was cut off |

That run and two others restarted every host and read all data back.

## Running nodes that were excluded

**No running host was fenced in 21 runs, but 11 of them excluded a running target** (K730). Most were in sync again after 10 to 30 s, and the resync under load gave some machines a p99 of seconds.

| The monitors' reason | Count | Circumstances |
|---|--:|---|
| `link: a round trip to its peer takes 265 ms, and one from the peer to the monitors 6390 us`, and the same with 52 to 140 ms and 3.1 to 8.4 ms | 13 | Mostly a target with 2 to 4 cores of steal. About half came in a prefill or warm-up, and three while plain TCP filled the link. The quoted one came in a prefill, and its machine had 0.2 cores of steal a minute later |
| `disk: a write of its log takes 146 ms, and 532 us on its peer`, and the same with 114, 48 and 19 ms | 4 | Three were one drive, whose p99 was 44 ms without fencevol too |

## What stands in the way

The typical saved write is two round trips of these tunnels, and a host that sent to both targets would save one for twice its bytes. The tail is that of whichever machine is starved, and plain TCP has it too.
What remains ours is the primary's limit after a stall, and the exclusions above.

## After

The question, written before the runs: 11 of 21 runs excluded a running target (K730). Does 0d930b46, which has the [rule for overloaded nodes](overload-and-liveness.md) and the
[fix for jittery links](jittery-links.md), still do so? What is its saved-write p99 beside 49ed8567 and plain TCP in the same minutes? Is a target that is killed or partitioned at full load still excluded, and after how long?

A new cluster of the same shape ran the commits alternately: 20 s of warm-up, 60 s at 150,000 ops/s, and 10 s of plain TCP beside the idle nodes. Every read was verified, and each run restarted its hosts, read everything back and passed `check`.
**These machines were more starved than the earlier ones**, and I replaced none. Cells have the median and the worst machine, in ms. The generators dropped the requests that exceeded their backlog, so those runs' tails are too low.

| Commit | Saved write p50 | p99 | Plain TCP p50; p99 | p99 ratio | Steal: hosts | Targets | Dropped | Running targets excluded, with the verdict's round trip in ms | Fences |
|---|---|---|---|--:|---|---|--:|---|--:|
| 49ed8567 | 11; 214 | 214; 27,500 | 21; 3,000 | 0.07 | 0.8; 3.4 | 0.9; 1.1 | 69,099 | Prefill 101, plain TCP 78 | 0 |
| 0d930b46 | 21; 158 | 6,650; 19,700 | 27; 4,660 | 1.4 | 1.0; 3.5 | 1.2; 2.8 | 10,766 | Plain TCP 53 | 0 |
| 49ed8567 | 15; 127 | 8,540; 27,100 | 205; 2,080 | 4.1 | 1.1; 3.8 | 0.9; 1.8 | 0 | Prefill 76 | 0 |
| 0d930b46 | 31; 338 | 11,300; 47,200 | 102; 1,420 | 8.0 | 0.9; 3.6 | 1.0; 3.7 | 136,889 | Warm-up 135, load 68, plain TCP 75 | 0 |
| 49ed8567 | 11; 196 | 3,440; 49,900 | 97; 4,640 | 0.7 | 1.1; 4.0 | 0.7; 1.9 | 216,679 | Load 69, plain TCP 123 | 0 |
| 0d930b46 | 12; 94 | 210; 3,840 | 16; 1,090 | 0.2 | 0.8; 3.6 | 0.7; 2.6 | 0 | Plain TCP 88 | 0 |

**0d930b46 still excludes running targets: five times, as did 49ed8567, and in every run.** All ten were `link` verdicts. Under the job's own traffic it did so in one run of three, and 49ed8567 in all three, which is too few runs to show a gain.
Those two targets had 4.0 and 1.9 cores of steal. Plain TCP is other traffic, which the rule does not count as a saturation.

**The runs show no gain in latency.** 0d930b46 had the higher p50 in all three pairs and the higher p99 in two. It also had the more starved target in all three, so they show no loss either. One machine of hosts had 3.4 to 4.0 cores of steal
in every run, and the worst p99 in five. The slowest run began its load while a target was resyncing.

These runs were not traced, so nothing divides a request. The median machines of 0d930b46, in the order of the runs:

| | First | Second | Third |
|---|--:|--:|--:|
| The limit's two echoes, p50 in ms | 5.0 + 9.1 | 4.3 + 4.2 | 3.7 + 5.3 |
| Their p99 | 28 + 69 | 31 + 146 | 17 + 22 |
| Eight hosts: cores in user mode, in the kernel, and waiting for a processor | 0.56, 0.51, 0.91 | 0.58, 0.50, 0.80 | 0.61, 0.54, 0.90 |
| Their machine with its generator and tunnel: cores, and MB/s sent | 2.2, 54 | 2.2, 50 | 2.4, 57 |
| A target: cores in user mode, in the kernel, and waiting for a processor | 0.80, 1.26, 0.21 | 0.70, 1.38, 0.18 | 0.83, 1.62, 0.19 |
| Its machine: cores of 8, and MB/s received | 3.7, 138 | 3.5, 128 | 4.0, 148 |
| Its drive: log writes in flight, and MB/s | 1.9, 209 | 1.7, 200 | 1.7, 241 |
| A monitor, cores | 0.17 | 0.20 | 0.17 |
| Prefill: half, 90% and the last machine, in s | 15, 28, 28 | 14, 18, 23 | 13, 19, 21 |

A target of 49ed8567 used 2.3 to 2.4 cores, and its eight hosts 1.1. No role's median machine used half of its cores, so they still mostly wait.

The last run then had two faults at 150,000 ops/s, each once, on a healthy pair whose targets had under 0.6 cores of steal. So they do not measure the extended timeouts of a starved target.

| Fault | Excluded from all shards after | In sync again | Longest stall of the step, median machine |
|---|--:|---|--:|
| A target is killed | 0.04 s | 7 s after its start | 1.7 s |
| Its peer's machine is cut off for 9 s | 0.75 s after its last echo | 8 s after the cut ended | 1.0 s |

The step without a fault had a stall of 1.2 s. The kill's time compares two machines' clocks, which agree within tens of ms.

The fix of [K1460](bugs/K1460-steady-load-hides-a-slow-link.md) came after these runs. It calls more saturated links slow, and has not run on separate machines.
