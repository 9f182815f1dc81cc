# Reading the tree as a new maintainer

A model-labelled reading of `src/cli`, `admin`, `node`, `disk`, `base`, `protocol` and `bench/verify`
in full, and of the files that one saved write and one fence pass through, down to the interface of the
store. `src/store`, `src/runtime` and the rest of `src/membership` were only searched, not read.

## Wrong behaviour

| Finding | How it was found | Fix |
|---|---|---|
| Concurrent `disk resize` commands without `--shrink` could shrink a disk and discard data. The command compared the size with a listing, and the host then shrank without a check | Reading. A test with 8 concurrent resizes then failed in 3 of 3 runs | The host compares under the disk's maintenance lock. A resize also no longer lists every disk |
| A target sometimes exited at its start, because its own closed descriptor still locked the store | One error in 165 cluster tests after an unrelated change | See [bugs-runtime](bugs/runtime.md#a-target-that-found-its-own-store-locked) |
| `disk create A B C` that failed midway left the earlier disks, uncommitted, and its help promised "all or none" | Reading | They are committed, and the error gives their number. A rollback could itself fail, and another host may already have opened one |

A failed format of a local cluster also deleted a `cluster.key` that the user had supplied. The cleanup
now deletes only a key that the same command generated.

## Layout

The includes already pointed in one direction, and no protocol module included a system header. Nothing
enforced either: all modules share one include path, so only a missing symbol would have shown a
violation. `scripts/check-structure` now derives the allowed includes from `CMakeLists.txt`.

| Finding | Change |
|---|---|
| `src/node` was meant to be wiring, but held three protocols with their clients and handlers | They are in `src/admin` |
| The code cited I1 to I21 151 times, but no page defined them, and several were named only in headers | `docs/invariants.md`, and a comment at each function that it lists. The lint stage checks the table |
| One class held the options of every command, in fields such as `name_` that unrelated commands shared | One file for each group of commands. The help text was compared before and after. It costs about 190 lines, and 97 s of compile time in place of 44 s (one build each, on a busy machine), because each file compiles CLI11 |
| `local_cluster.cpp` managed both files and processes | `local_directory.cpp` has the files |
| The command line included `disk/concurrency.h` | It is `runtime/concurrency.h` |

Compiling the option files without optimization would win that time back, but the linker could then pick
their unoptimized copies of inline functions for the data path.

## Duplicates

A search for runs of six equal or equally shaped lines gave 65 pairs. Two were repeated logic: a pytest
fixture, and the unwrapping of a response. The others are lists of fields, constants or includes, `switch`
tables, `main` functions and test cases with the same steps. Two pairs of test doubles repeat a few lines:
the parse loops of the simulated clients, and the recording stream handlers.

Most real duplicates were shorter than six lines or differently shaped. A list of the free functions that
are defined under one name in several files found more than that search did.

| Logic | Copies before |
|---|---|
| Unwrap one alternative of a response (`take_alternative`) | 6 |
| Find a node of one role by name | 5 |
| Read an integer from the environment, in tests | 4 |
| Print a JSON array as a table; ask a node of any role for its events; choose the bound address; store a task's result | 2 each |

Three `get_file_size` functions stay apart. The one for a node's log must not open the file, which can be
a FIFO; opening one blocks.

## Dead code

A count of the uses of every declared name found little: one client function that only a test called, and
four statistics and one getter of the simulated disk. One of those statistics came back, for a test that
was being written at the same time. Every configuration key is read. No hand-written
plumbing was found that one of the installed libraries does with the same durability or determinism.

## Vocabulary

A list of all words in the sources gave a few everyday words in identifiers, such as `room`, `debt`,
`obstacle`, `judge` and `bystander`, which are replaced. A search found no comment that tells history.
Functions named by one verb (`read`, `flush`, `append`) remain where their class supplies the noun.

## The manual

No link was dead, and no file named a path or tool of the development machine. Two statements contradicted
the code: that nodes must have equal values of `lease_timeout`, and that metadata is never refused for
space. The remedies for a waiting node stood on three pages, and the limits of disks on two.
