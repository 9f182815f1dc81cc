# Fuzzing

## Getting past the checksums

| Option | Result |
|---|---|
| A macro that skips verification in fuzz builds | Puts a switch that disables integrity checks into production code, and needs a build of its own. |
| Recompute each checksum after the mutation | Repeats every format in the fuzzer, including the nested checksums of a log batch. |
| Link a constant `compute_crc32c` | Chosen. It is one object of a static library, so the fuzzer's definition replaces it. |

A corpus of stored structures would be out of date after each format change. Each fuzzer instead
builds a valid sample with the production code at start-up, and its input is a list of small patches.

The ASan build gives the modules edge counters but no comparison tracing, so the `fuzz` stage compiles
only the targets themselves.

A fixed seed did not reproduce its run. I guessed comparison tracing and stack-depth features, but
removing them changed nothing; turning off address randomization did.

## Findings

Each needs a structure that is wrong but has a correct checksum: a defect in the writer, memory
corruption before the checksum is computed, or a collision.

| Fuzzer | Found after | Defect | Fix |
|---|---|---|---|
| `store` | about 100 inputs | A block location in a checkpoint indexed the segment table out of bounds, which is a stray write in a release build. | `recovery_validation` checks locations. Reading the same code showed unchecked block counts, request slots and record order, which it checks too. |
| `monitor_state` | about 250 | A target index in the stored view made the leader abort at each start. | Such a slot counts as corrupt. |
| `monitor_state` | about 15,000 | A huge stored lease timeout overflowed a deadline. | The same. |

`MalformedStructureTest` and `MalformedStateTest` build such structures directly, so they do not
depend on a fuzzer's seed. With the checks removed, each test of a malformed structure fails or crashes.

The `nbd`, `wire`, `shard`, `metadata` and `journal` fuzzers found nothing in runs of 20 s to a few
minutes. `metadata`
runs a small cluster for each input and manages only about 10 inputs per second, so it has had the
least exposure.
