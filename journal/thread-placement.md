# Placing threads on CPUs

## Problem

A saved write passes through the targets' data threads four times. In a local cluster, 64 hosts, the generator and io_uring's workers also run on those
threads' CPUs. A trace of the fleet in memory at 150,000 ops/s had a p50 / p99 of 1.6 / 5.5 ms, and 1.2 / 3.3 with 6 CPUs for the data threads, 4 for the
workers, 7 for the generator and 15 for the hosts. Pinning on CPUs that others may use is far worse than none ([shared-log](shared-log.md#pinning)).

## Options

All figures are from a virtual machine with 32 AMD EPYC cores. Its steal time varied from 0.05 to 6 cores between runs, so the variants rotated every 3 s within one run.
Each cell is the median of 4 to 12 seconds, in ms. Compare only within a row.

| Question | Saved write, p50 / p99 | Steal | Result |
|---|---|---|---|
| Generator on the hosts' CPUs, or on 8 of its own | 2.73 / 10.8; 2.15 / 6.6 | 3.4 | Its own |
| 8 or 6 CPUs for its 8 threads | 1.35 / 4.3; 1.63 / 5.3 | 2.3 | A quarter of the CPUs, one for each thread |
| A CPU for the workers, or the hosts' CPUs | 1.35 / 4.3; 1.38 / 4.6 | 2.3 | The hosts' |
| One CPU for each data thread, or a common set | 1.35 / 4.3; 1.53 / 5.3 | 2.3 | One each; within the noise |
| Default or 100 us scheduler slices for hosts (`sched_setattr`) | 1.77 / 9.1; 1.89 / 11.4 | 1.2 | No gain |
| Hosts on a common set, or each on one CPU | 0.96 / 2.6; 0.84 / 2.5 | 0.08 | Not adopted, see below |
| The same with 4 data threads for each target | 0.84 / 2.1; 0.79 / 2.0 | 0.24 | |

A fixed CPU for each host shortens the median, but two busy hosts could then share one while others are idle. It was not tried on the other workloads, and says
nothing about separate machines.

## Choice

A node pins only when it is told that CPUs are its own (`--data-cpus`). It cannot infer that from its affinity, because a container or `taskset` gives many
processes the same mask. `cluster up` passes the option from 32 hosts on; smaller clusters share machines, and would all take the first CPUs. io_uring's workers
would inherit a data thread's single CPU, so they get the others through `io_uring_register_iowq_aff`.

The gain by itself, at 903916dd: `bench/run-fleet /dev/shm/f --warmup 15 --duration 15 --no-read-back`, alternating with `--no-pin`.

| | `--no-pin` | Default |
|---|---|---|
| p50, ms | 1.09, 1.34, 1.04 | 0.94, 0.93, 0.93 |
| p99 | 2.82, 4.19, 2.88 | 2.29, 2.44, 2.33 |
| p99.9 | 4.29, 6.68, 4.23 | 3.54, 4.39, 3.42 |
| Generator lag, p99 | 0.29, 0.44, 0.30 | 0.10, 0.10, 0.10 |
| Steal, cores | 0.09, 0.39, 0.06 | 0.05, 0.07, 0.10 |

That is about 0.5 ms, of which the generator's own lag explains 0.2. I expected 2 ms, but much of that had come from the workers, which
[inline I/O](target-data-path.md) removed.

A target does not poll unless it has more CPUs than data threads. On 2 CPUs at 4,700 ops/s this made no difference (p50 0.49 and 0.61 ms without polling, 0.52 and 0.64
with it), because a loop at that rate rarely polls. The rule is unmeasured at higher rates.
