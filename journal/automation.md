# Output and retries for programs

A trial with an orchestrator found that three different failures all exit with 1 and prose, that a lost answer cannot be retried, and that
billing needed one `disk info` for each disk: 69 s for 2,400, in whole extents.

## JSON

The flag was added command by command, in two variants, and about half of the commands had none. It is now part of `add_command`, so a new
command cannot lack it. A command's text lines are captured and become `messages`; the values that a program needs have their own fields.
A report that ends in a failure, as that of `check`, keeps its shape, so its error object goes to the standard error.

A missing configuration or key file had the code `not_found`, which a driver takes for a missing disk. It is now `invalid_argument`.

## Retries

Making `create` and `delete` idempotent by default would break `disk create NAME && qemu-img convert ...`, which relies on the failure. So they take flags.

- A host could report a creation or deletion from its cache before the commit, and a crash would undo what the retry had confirmed. Both answers now commit the journal first.
  That window was found by reading, and has no test.
- A deletion of several disks answers with the first error's code, so `not_found` can hide `busy`. The command then repeats it for each name.

## Usage

40,000 empty disks of 3 GiB in 4 pairs, with stores on tmpfs and all 13 nodes on 4 cores of a machine with a load average near 100; three runs, alternately:

| Command | Time |
|---|---|
| `disk list --json` | 0.28, 0.27, 0.25 s |
| `disk list --usage --json` | 2.07, 2.07, 2.02 s |

That is 200,000 metadata blocks, about 9 µs each. Filled disks were not measured, and miss the goal of 2 s: each mapped extent costs one more request.
Meeting it needs a counter for each disk that the targets maintain, which was not built. `--usage` is a flag because of that cost, and because the
headers' locks can wait for a silent host.
