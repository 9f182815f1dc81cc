# One log write for all threads of a target

Each of a target's three threads has its own log, so six writers and their flushes share the disk's one queue.
The question was whether one write and one flush for all three threads shortens a saved write.

`exp/pattern.cpp` (commit 6818a94; no fencevol code) offers 21,000 records of 5 blocks per second to two files, beside
the writes that fill dead runs. Three runs of 3 s on a quiet machine, before the disk throttles; arrival to durable on both, in ms:

| Logs per target | p50 | p99 |
|---|---|---|
| 1 | 0.49, 0.53, 0.54 | 0.99, 1.10, 1.25 |
| 3 | 0.72, 0.76, 0.77 | 1.52, 1.60, 1.61 |

On a machine with steal time, three separate writes with one common flush gave a p50 of 1.04 to 1.21, against 0.78 to 1.03
for one log and 1.21 to 1.46 for three. Three synced writes that start together gave 1.24 to 1.37. A write with a
linked `fsync` was slower than `RWF_DSYNC` in every run. So only a common log promised much, and about 0.5 ms.

It was then built in the product as a prototype (`shared_log_prototype.h`, same commit). A thread collects the groups' batches and
writes them with one `pwritev2`. It writes to a scratch ring and has no recovery. The variants rotated every 2 s within
one run of the fleet job at 150,000 ops/s, with stores of 6 GiB, so that the disk did not throttle. Medians of 8 seconds each:

| Variant | Saved write p50, ms | p99 |
|---|---|---|
| **A log for each thread** | 2.36 | 4.80 |
| One write, which waits up to 100 us for all three batches | 2.95 | 5.95 |
| One write, without waiting | 3.38 | 6.25 |
| A log for each thread, roles on separate CPUs | 2.37 | 4.73 |

The guess that the gain would carry over was wrong. The probable cause, which was not traced: a group seals its next batch only when its
busy loop has seen the completion, so it often misses the next write and waits for two. A design in which the log thread takes the open batches
under a lock could avoid that. It needs segments that several groups own, and one recovery for all groups. It was not built.
The logs stay separate.

## Pinning

In memory, with 1.2 cores of steal time and rotation as above, the median p99 was 8.4 ms unpinned and 5.8 with every role on its own CPUs. Pinning
only the targets' data threads, while other processes may use their CPUs, gave **53 ms**; leaving only the generator free gave 15. A target must
therefore not pin its threads unless something keeps all other work off those CPUs. [thread-placement](thread-placement.md) has the later design.
