# The cost of `make test`

## Problem

`make test` should end within 90 minutes on two cores, which offer 10,800 CPU seconds, and the tests
on real processes spend much of their time waiting. The first estimate was over 13,000 CPU seconds.
All figures are CPU seconds on a 32-core virtual machine with a load of 40 to 60, at about 310 C++
files.

| Part | CPU seconds |
|---|---|
| Release build | 1,510 |
| ASan build | 2,090 |
| TSan stage, with its build | 1,250 |
| clang-tidy, extrapolated from three files | about 6,000 |
| The mutations' own build of the simulator, estimated | about 1,000 |

## Options

| Option | Gain alone | Choice |
|---|---|---|
| A plugin that hides system headers from clang-tidy's matchers (`tests/lint`) | 6 to 11 s per file: 14.7 to 4.1, 12.9 to 7.0, 31.2 to 22.4. The whole lint stage then took 2,370 | Taken. With five whole families of checks enabled, two files gave the same 1,035 findings with and without it |
| The static analyzer's `max-nodes` at 75,000 instead of 225,000 | 21.3 to 10.7 s on `lock_client.cpp` | Taken. It shortens the search in the largest functions |
| Compile only the mutated file, and link it before the release libraries | The whole second build | Taken |
| `lint` and `models` in the idle scheduling class, beside the other stages | No CPU time; they use what the fault tests leave | Taken |
| A precompiled header of library headers | Release 0.4 to 1.8 s of 5 to 9; ASan 0 to 1.6 s of 7 to 13 | Rejected: little gain, and ccache needs relaxed checks for it |
| ASan at `-O0` | 55% of its build, together with that header | Rejected: the same programs run the cluster tests against real timeouts |
| Unity builds | Not measured | Rejected: files reuse names in anonymous namespaces |

The wrong guess was that parsing headers dominates compilation. The whole front end takes 2 to 3.5 s per
file, and optimization and code generation take the rest.

The sum is now about 10,000 CPU seconds, of which the fault tests take 1,400. That leaves little margin on
two cores, where the suite has not been timed.

## From 28 minutes on 32 cores

The stages ran one after another, and the 1,208 pytest cases had 8 or 16 workers, although a test uses 0.8 cores.

| Option | Measured alone | Choice |
|---|---|---|
| Precompiled library headers, with `-fpch-instantiate-templates` | `evidence.cpp` 2.3 to 1.4 s, `writer_gate.cpp` 6.5 to 4.2 s; one run each, the former figures with `-ftime-trace` | Taken, against the decision above |
| `-O1` or `-O0` for the same files | 2.0 and 4.8 s; 2.0 and 3.8 s | Rejected: the tests must run the released code |
| ccache across checkouts, with CMake's `-Xclang -include` | 0 of 32 hits, because that path stays absolute | Replaced by `-include-pch`: 32 of 32 |
| A constant `.pch.sum` for ccache | The guess that ccache still hashes the headers inside was wrong | The file has the hash of those headers |
| A cache of clang-tidy's passes | Three files: 8.8 s, with the plugin's build, then 1.4 s for all linters | Taken |
| Builds in the idle class, beside the tests on real processes | Not measured | Rejected: they write gigabytes to the file system whose syncs the tests time |
| 24 pytest workers on 32 cores | Not measured | 16, which the fault tests already had |

A seed's timeout now counts CPU time, because the idle class can withhold any amount of real time. The pytest
session shuffles each suite in a fixed way: with one test at a time for each worker, the tests of one file would
otherwise all start together, and compete for the same resource.

Half of the known-bug tests could not fail. In six runs each of 16 such tests, under load, three missed their bug:
K23 once, K51 once, and K55's packet loss twice. Tests that depend on timing were then repeated until their bug occurred, which
[has ended](#known-bugs-without-repetition).

## A clean system, an ordinary user and two cores

A fresh clone ran in a new Debian 12 root in memory, without any build dependency, as a user with sudo.
`make demo` installed its packages, built the programs and passed with 4 hosts, in 444 s on 8 cores.
Then `make test` ran these stages under `taskset` on 2 cores. Other work kept the machine's load average
between 70 and 110, and all of this ran in the idle scheduling class, so the times are upper bounds.

| Stage | Commit | Seconds |
|---|---|---|
| `unit`, with the build of the tests | ad7b883 | 729 |
| `simulation` | ad7b883 | 74 |
| `mutations` | ad7b883 | 661 |
| `models`, beside the others | ad7b883 | 207 |
| `cluster` | ad7b883 | 320 |
| `faults` | b2c171f | 1,066 |
| `guest` | b2c171f, with the fix below | 339 |
| `package` | b2c171f | 35 |

That is 54 minutes. Of `lint`, `asan`, `tsan` and `fuzz`, only one file or program each ran there, to
show that their packages are installed.

| Finding | Fix |
|---|---|
| A minimal Debian has no `make` | The README names it |
| The first run of `faults` had two errors, one of them `EMFILE` under a user's limit of 1,024 descriptors. It was ended before it printed the other. The likely cause is that the proxy keeps each connection attempt over a cut link | The proxy raises its limit |
| A guest's shell lost part of a command | See [guests.md](guests.md#a-truncated-command) |

## Tests that depended on the machine's speed

fa82cd9 changed four tests. A model-labelled check, independent of the author, examined each:

| Test | Why it was wrong | The replacement |
|---|---|---|
| Timer order | A zero-delay timer runs after the expired ones (docs/runtime.md), so a stall of 10 ms changed the order | The zero delay has its own test, which fails if the reactor skips that phase |
| `wait_until` of the runtime's tests | Its 60 s also counted the time that a busy machine withheld | Counts 3,000 timer periods, so it still ends a hang |
| `runtime_test` in the guest | It printed nothing, so the timeout of one read applied to the whole program | The same exit status is required |
| The flood's report | A disk that stalls for the phase of 1 s gives a throughput of zero | Repeats the run only in that case, for up to 120 s. It would miss a fault that gives zero only sometimes |

With the process stopped at random for 2 to 250 ms, all 67 tests of the runtime passed 20 times, and the
replaced ones 50 more times.

## Release 0.3.0

`make test` took 17.0 minutes in a fresh clone of `bc4dd622` on 32 cores, with a warm compiler cache and other load on the machine. That misses the goal of
15. The builds took 3.2 minutes, and the 1,560 tests on real processes 8.7.

## The critical path

After the builds, three sequences of steps ran side by side. These are their seconds in that run, and in a later one with all caches warm:

| Sequence | 1,021 s in all | 742 s in all |
|---|--:|--:|
| The builds, with 31 to 32 s of downloads between them | 192 | 65 |
| pytest, then the runtime's tests, Cinder and the sanitized clusters | 705 | 671 |
| `unit`, `simulation`, `mutations`, `fuzz` and their ASan runs | 827 | 660 |
| `models`, then `lint` | 735 | 494 |

The first guess was that pytest is the critical path. It took 493 to 524 s; all three sequences were about equally long, and each had steps that use few cores.

| Change | Seconds taken off its sequence, by those two runs |
|---|---|
| The downloads run beside the builds | 31 to 32 |
| `models`, which needs no build, starts first and has its own sequence | 375 to 514 |
| The three runs of the runtime's tests, one process each, run beside pytest | 109 |
| `mutations` and `fuzz` move ahead of `lint`. They search serially, or with 7 processes | 156 to 200, which the sequence of `lint` takes over |
| Rejected: one sequence for each step | Not measured. Up to 100 processes would share the idle CPU time, and bring the longest ASan tests near ctest's timeout |
| Rejected: the sanitized clusters beside pytest | At most 58. 24 clusters would share the disk whose syncs they time |

These are upper bounds, because the steps now compete for the same cores.

## A test that depended on other processes

`RingTest.IdleRingsDoNotCountAsIowait` once aborted after 60.7 s, which is the timeout of its wait for fewer than 64 threads in iowait on the whole machine.
Any other program can exceed that. Linux shows no such state for one thread by default, so the test now compares the count with the lower of those
before and after its threads. It passed 20 of 20 times beside 134 threads in iowait, and fails if the flag is removed from `io_uring_enter`.

## Known bugs without repetition

Repetition needed 80 attempts for the rarest bug, which could add 36 minutes and still miss it. Each test now runs once. The counts are runs that showed the bug,
with 10 to 12 clusters on four cores.

| Bug | What depended on timing | Now | Before | After |
|---|---|---|--:|--:|
| K55, packet loss | Random losses | [A fixed schedule](bugs/K55-packet-loss.md) | 1 of 15 | 50 of 50 |
| K55, resets | Not traced | The simulator | 19 of 20 | Seeded |
| K51 | A ratio of two read rates | The simulator measures the parts into which a read is split, which is the cause | 6 of 12 | Seeded |
| K23 | The pause had to precede the commit marks, 20 ms later, and the next floor | The fault shim never completes the next batch, and the monitors' drives are stalled | 12 of 12, and 19 of 20 earlier | 24 of 24 |
| K234 | Commit marks could land in the next segment | The same failpoint, after the log has entered the first part of a segment | 12 of 12 | 24 of 24 |
| K219 | A sleep for the second batch | A third batch in the store proves it complete | 12 of 12 | 24 of 24 |
| K287 | A sleep for the write's start | It waits until `locks` lists the waiter | 20 of 20 | 20 of 20 |
| K92 | Any slow start counted as the bug | `wait` must name the stale disks | 12 of 12 | 20 of 20 |
| K33, K56, K170, K635 | Nothing was found | Unchanged | | 20 of 20 each |

## Eight cores

The tests on real processes had half as many workers as cores. They mostly wait, so on 8 cores four workers would have needed about an hour, by the sum of their durations.

| Option | Result |
|---|---|
| Six workers, beside builds and other clusters at a load average of 40 | Ended after 17 guest tests, of which one failed ([K1672](bugs/K1672-benchmark-ends-at-its-first-status.md)) |
| **Eight workers,** at the same load, without the guests | 1,439 s, and one failure, which was an error of the recording client (K1247) |
| Fewer seeds, or the sanitizers outside `make test` | Not taken: the tests stay as strict |

The simulated unit tests run in the idle class, which now gets less of a smaller machine. Their timeout only ends a hang, and is 3,600 s instead of 1,200.

`make test` then passed in 56 minutes in a fresh clone of `01615350`, with 330 CPU minutes besides the clusters' nodes. The compiler cache had the release build, which takes about 70 more, and a part of the ASan build.
The builds took 10 minutes, and pytest 21. `make demo` and the upgrade tests ran beside it for 4. The simulated tests and clang-tidy are the critical path.

## The linker

At `9f8ccecc`, Debian's mold 1.10.1 never finished linking `fencevol-next`: one thread ran for over 15 minutes in two checkouts, and a third attempt was ended after 8 s. The same objects link in 1 s with lld.
The loop was not traced. It depends on the input, so any program could have it at any commit, and the build now uses lld 19, which belongs to the compiler's release.
