# The load generator

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## A disk that floods its host

```
fencevol cluster up --dir DIR --hosts 2 --store-size 4G --set host.cache_size=256M
fencevol-bench flood --dir DIR
```

The neighbours are one host's share of `fleet`: 38 disks and 2,344 ops/s, without the shared disk and
the migrations. They run for `--duration` in the phase `alone`, and as long in the phase `flood`, in
which one more disk of that host writes to random offsets in a closed loop, from a thread of its own.
Both phases report only the neighbours; the flood's rate is `flood_megabytes_per_second`. Its data is
read back at the end. With `--hosts N` the neighbours are distributed over N hosts.

| Flood | Options |
|---|---|
| Requests of 1 MiB to a disk of 1 GiB, without flushes | None; `--flood-disk-size` sets the size |
| Requests of 4 KiB | `--flood-request-size 4K --flood-depth 128` |
| Either, with a flush for every write | `--flood-writes-per-flush 1` |

## Metadata contention

`fencevol-bench metadata --dir DIR [--fill 0.95]` runs one client on each host, with one request at
a time. All hosts run each phase at once. Writes and discards are followed by a flush, and are read
back. The run ends with `fencevol check`, and deletes its disks `bench-metadata.*`.

| Phase | One operation |
|---|---|
| `fill`, `delete_filler` | With `--fill`: maps one extent of the host's filler disk; deletes that disk at the end. |
| `first_write`, `overwrite` | Writes 4 KiB to one of `--extents` extents. |
| `discard` | Trims one of those extents. |
| `create`, `delete` | One of `--disks` disks, with a new administration connection. |
| `life_cycle` | Creates and opens a disk, writes and reads 8 extents, trims 4, and deletes it. |

## Disks and state

With `--dir`, a run creates the disks `bench-PREFIX.N` and `bench-PREFIX.shared`, and deletes any
other disk with that prefix. PREFIX is `--disk-prefix`, by default the name of the workload. A
successful run saves the expected content in `DIR/bench-PREFIX.state`. `verify` reads all of it back,
and a later run with the same prefix and layout skips the prefill: `run fleet-sync --disk-prefix
fleet` continues on the data of `fleet`. The hosts' caches and locks are cold after a cluster
restart, so such a run needs a longer `--warmup`.

With `--dir` or `--config`, each private disk of the workload is [attached](../../docs/reference/attachments.md) with its own token, unless
`--plain-names` is given. A run detaches its disks at its end, and at its start those that a killed run has left.
The shared disk and the auxiliary disks of the scenarios use plain names.

The phase `write-back` follows the prefill and flushes every disk. Its flushes wait for all dirty
data of the hosts, which can be gigabytes, so its longest stall is about as long as the phase.

With `--socket PATH...`, each socket counts as a host, and every socket must serve exports of those
names; **their content is overwritten**. Adding `--config FILE` creates them in a fencevol cluster.
With `--shares N --share-index I`, a generator runs 1/N of the disks and rates. `--pairs` lists the pair of each new disk; by default
`disk create` places them, in random order.

## Several machines

```
mkdir key && fencevol key generate key/cluster.key >key/cluster.toml    # append the settings; copy it to every machine
bench/machines/run_machine.py --machine "$(hostname)" --key-directory key --directory /var/tmp/fleet --output-directory out \
    --coordinator c --monitor-machines m0 m1 m2 --target-machines t0 t1 t2 t3 --host-machines h0 h1 h2 h3 \
    --rates 60000 80000 100000 --duration 10 --faults --verify
```

Start this on every machine. It creates a cluster, runs `fleet` at each rate, and removes the cluster. The coordinator prints the median and the
maximum over the machines, and writes each machine's values to `steps.jsonl`. The machines keep in step over plain TCP, so use a trusted network.

| Subject | Method |
|---|---|
| Private disks | Each machine of hosts has a generator. Its disks migrate to the next machine's hosts, and back at the next migration |
| Shared disk | It is in pair 0. The coordinator has its clients, one for each host, because the linearizability check needs one clock |
| Another machine's sockets | `fencevol-bench relay` forwards them, with the cluster key. That adds a round trip to the shared disk, and to a migrated disk |
| Backlog | A step has one if it completes less than 99% of its rate, or if the median machine's saved write p99 exceeds `--max-p99` (500 ms). The load then drains. Two in a row end the steps |
| Echo | The round trip of one byte over TCP, during the load: between the targets of each pair, and from each machine of hosts to one target |
| `--balance` | Places the disks by their known rates, and so gives pair 0 fewer |
| `--faults` | Kills a target, a pair, the hosts of the last machine, and the leader of pair 0, and restarts each. The clients of those hosts restart on another machine |
| `--verify` | Restarts all hosts, reads every block back, and runs `check` |

The script drives each generator through `--steps`, which reads lines and answers each with one line of JSON.

| Line | Effect |
|---|---|
| `load FACTOR SECONDS` | Measures at FACTOR times the workload's rates. The load continues afterwards |
| `drain` | Stops the load, and waits for its requests |
| `expect-loss`, `restart-clients` | Accepts errors from the `--lost-hosts`; restarts their clients on other hosts |

## Verification

Each sector's 512 bytes are a function of the seed, the disk, the sector and the write, and are
compared in full.

| Data | A read may return |
|---|---|
| Private sector | The newest write that was answered or read before the read began, or a concurrent one. The generator delays a write that overlaps one in flight. |
| Shared block | Whatever keeps the block's history linearizable, over all hosts and threads. All its sectors must come from one write. |
| After the loss of a host | The last saved write or any later one. What is read first must remain: a lost write may not appear afterwards. |

## Plots

```
fencevol-bench scenario target-killed --dir DIR --interval 0.02 --json scenario.json
bench/plot_results.py extract-timeline scenario.json > timeline.json
bench/plot_results.py timeline timeline.json failover.svg

bench/plot_results.py extract-latency LABEL run-50000.json run-100000.json >> latency.csv
bench/plot_results.py latency latency.csv latency.svg
```

`timeline` plots the throughput and the saved write's p99 against time, and marks the fault and the
cluster's events. `latency` plots the saved write's p50, p99 and p99.9 against the achieved rate,
with one line for each label. `extract-scaling` and `scaling` plot the sustained rate of [several machines](#several-machines) against the number of pairs. An extract is under 2,000 characters. Drawing needs `python3-matplotlib`.

## A failover with many hosts

`bench/machines/measure_scale.py DIRECTORY [--hosts 256] [--pairs 1]` starts small hosts on this machine, with one open disk each. It
prints the time of the start and of some commands, and each role's idle cores, memory and sockets. It then kills a
target, and prints the median and the longest time until a host has saved a write, which it verifies. On a
few cores, multiply the timeouts with `--set`.

## Failure scenarios

```
fencevol-bench scenario host-killed --dir /var/tmp/scenario --json result.json
```

If DIR holds no cluster, the scenario creates one with 64 hosts and the settings that its
precondition needs, and stops it at the end. Each scenario runs `fleet` (`storm-host-killed`: `hot-blocks`) throughout, brings the failed
node back, reads all data back, runs `fencevol check`, and asserts that no other host was fenced.
The options of `fleet` and `--hosts`, `--locks`, `--transactions`, `--dirty-size` and `--backlog`
reduce the size, as in `tests/cluster/test_scenarios.py`. `--json` adds the scenario's actions and the
cluster's events, with their times on the timeline.

| Scenario | Fault | Asserts | Reports (target) |
|---|---|---|---|
| `host-killed`, `host-stopped` | SIGKILL or SIGSTOP of a host with 200,000 lock records and 10,000 transactions that are not in place. Its clients restart elsewhere. | The events `fencing`, `replay`, `fenced` and `first_grant`, in that order; the number of replayed transactions; the returned host refuses the old process and serves a new one. | Longest stall of the other hosts' private disks (50 ms), also before the fault; time until its disks, and a sample of 256 of its locks, are usable (2 s). |
| `host-paused` | A host with 2 GiB dirty is stopped for 30 s, and some of those blocks are overwritten elsewhere. | A read, a write and a flush that await its resumption fail; no dirty block lands; old and new processes as above. | |
| `storm-host-killed` | SIGKILL of one of the hosts that write to the same 16 blocks. | The blocks are in direct mode; their history stays linearizable. | Longest operation of the other hosts (50 ms). |
| `primary-ahead` | The backup is stopped, hosts flush until the primary has 1 GiB more uncommitted than the socket buffers can hold, and the primary is killed. | No client sees an error; the replicas agree after its return. | Time until the backlog is saved. |
| `backup-behind` | One target misses 1 GiB, then the other is killed and the first returns. | It is never promoted; a write waits; the status names the awaited target. | |
| `target-killed`, `target-silent` | SIGKILL or SIGSTOP of a target. | No client sees an error. | Longest stall (0.5 s, 1.2 s); the times of the last `failover`, `serving` and `reclaimed` events. |
| `target-drained` | `fencevol target drain`, which hands the shards over as a fail-back does. | The same. | Longest stall (100 ms). |
| `resync` | A target returns after `--outage`. | The same. | Saved write p99 (5 ms), also before the fault and with one target; copied bytes (twice the changed private blocks). |
| `monitor-killed` | SIGKILL of the leader. | A new leader is elected. | Longest stall, also before the fault. |
