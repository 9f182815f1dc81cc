# Bounded turns of a host's event loop

## Problem

A host handled all input that had arrived before it did anything else. A request that ends without a suspension counts toward no limit, so
4,096 pipelined trims were one turn of seconds, and the host was fenced ([K980](bugs/K980-unbounded-turns.md)). Opens, resumptions and scans had the same shape.

## Options

| Option | Result |
|---|---|
| A count of requests for each connection and turn | Not built. 8,192 connections with one trim of 0.7 ms each still make a turn of 6 s |
| A budget for each turn, and one queue | Not built. The turn is short, but a neighbor queues behind those 6 s |
| A suspension inside `pin_block`, which no caller can bypass | Not built. A lookup would wait with up to 31 pins, which other hosts may be waiting for, and that is what gets a host fenced |
| A budget for each turn, and one queue for each process or disk, with new queues first | Chosen. It is the rule of fq_codel |

## Design

`WorkScheduler` belongs to the loop. Work starts at once for 5 ms or 512 steps of a turn. After that, or while anything is queued, it waits for a slice of 0.25 ms.
Flows that had nothing queued get 1 ms of each turn, and the busy ones another. The counts of steps make the simulator, whose work takes no time, use the queues too.

A step is one NBD option, 32 reads, writes or flushes, one other request, the entries of one map block, a batch of a dirty bitmap, one block of a scan, or the resumption of one attachment.
Cheap requests share a step, so a client that sends a few writes and `DISC` and closes at once is rarely split, and a step uses the time that the request's statistics read anyway.

A stream presented its input only from its own timer, after the scheduler's, so no slice could have measured it. `DeliverableStream::deliver_input()` does that inside the slice.

The first version added both to `EventLoop` and `Stream` themselves. Every file includes those, so they moved to the subclasses `ScheduledLoop` and `DeliverableStream`.

## Results

`bench/measure_floods.py`, on a machine with a load average of 100 to 200, so only the host's processor time during one cached read of a neighbor is comparable:

| Load | Processor time |
|---|---|
| Each of 14 kinds of request, on 40 connections | 4 to 62 ms |
| Reads and writes on 8,160 connections of one disk, with their opens and closes; only the scheduler | 160 to 930 ms |
| The same, with closes and cancellations in steps and a pause after large scans | 82 to 112 ms |

A wrong guess: that bounding the start of requests would suffice. The longest turns at the limit were the kernel's cancellations and the continuations of opens. [K1520](bugs/K1520-delays-at-the-limits.md) has what remains.
The main job's processor time was not measured, because that machine's noise exceeded the effect.
