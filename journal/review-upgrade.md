# Upgrades from 0.2.0, and restarts on store format 4

Model-labelled, by a model that wrote none of the code. The question was whether the zero pattern, keyed checksums, random epoch ids
and store registration lose saved data or block a restart. **No trial lost saved data, and no node crashed.**

## Method

Each trial ran 3 monitors, 2 targets and 2 hosts as processes, with stores of 96 MiB on tmpfs (2 GiB in 9 upgrades, for a longer conversion).
`fencevol-bench run mixed` filled two disks, in 102 of the passing trials to about 95% of the capacity. Two more clients wrote versioned blocks with FUA
during the faults. After each fault, each of their blocks had to hold a version between the last acknowledged and the last sent one.
After the upgrade and at the end, `fencevol-bench verify`, `check` and `scrub` had to succeed. `cluster up` had a timeout of 50 s.
A power cut was SIGSTOP, SIGKILL and the removal of the runtime directories.

Of 277 trials, 262 passed: 123 on commit 40db073, and 139 on 91454ec with the metadata changes. 14 ended in [documented waits](#waits).
One was a control that restored old copies of both stores and forced one. The block check reported that loss.

## Upgrades: 201 passed

The old program first ran one or two of these: nothing (59), a failover (60), a host crash (47), a drain (27), a power cut (26), `force` (24) and a store replacement (13).
In 146 upgrades, random nodes were then killed five times within 2.5 s of a start of the new program, in 79 of them as a power cut.

| Procedure | Trials |
|---|---|
| As in the changelog | 35 |
| The same, with a reboot | 38 |
| The old nodes are killed under load, or lose power | 26 |
| One target is out of sync, drained, or just started with an empty store | 28 |
| Up to 8 data blocks of one store are corrupt or zeroed | 20 |
| The old program is started again after the new one | 20 |
| A store or a monitor's state is lost before the upgrade, or a store just after it | 15 |
| A store or a monitor's state of 0.2.0 is restored after writes with the new program | 10 |
| One target starts late, or its peer is forced | 7 |
| Writes, a failover and a power cut come before the first `check` | 2 |

## Faults on the new program

They ran after those upgrades, and on 61 new clusters.

| Fault | Passed |
|---|---|
| Power cut of all nodes: once, repeated during the start, or with a target out of sync | 29 |
| Power cut of the targets, the monitors or both, while the clients continue | 42 |
| Failover, host crash or drain | 40 |
| A store is replaced, erased, truncated, resized, moved aside or deleted, also while its target runs | 90 |
| A store is replaced by a current or an old copy | 15 |
| A store is replaced or erased, with a power cut before or after | 55 |
| `force` of a target, also followed by a power cut or by the peer's return with its store | 40 |
| One monitor loses its disk, or two do and a majority is forced | 18 |

## Waits

Both first looked like bugs, but the script had omitted the manual's remedy.

- 9 trials erased a store in place, and cut the power before it was formatted. The cold start waits (K73), although the view has already excluded
  that target, because the view may be old. Later trials moved the store aside (13) or forced the peer (11), and lost nothing.
- 5 trials forced only the one intact monitor. The manual requires a majority, which succeeded in 5 later trials.

## Not tested

tmpfs keeps unsynced writes, so no write was torn or dropped. Kill times were random, and nothing recorded which step of the conversion they hit, or
whether compaction had run. There were no block devices, read errors, moved targets, several pairs, shared disks, `NO_HOLE` reservations or releases before 0.2.0.
