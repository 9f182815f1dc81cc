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

That is 200,000 metadata blocks, about 9 µs each. `--usage` is a flag because of that cost, and because the headers' locks can wait for a silent host.

Each mapped extent cost one more request. The guess was that only a counter for each disk, maintained by the targets, could avoid that. But the targets' index already has
each extent's mask, so one request now returns the block counts of a group of 8,192 extents, and a listing fetches each group once. That is at most about 1,000 requests for a volume of 8 TiB.

The same 40,000 disks with 16 mapped extents each, on 8 cores at a load average of about 45; three alternating starts of the cluster, with three listings each:

| Requests | Time | Processor time of the hosts | Of the targets |
|---|---|---|---|
| One for each extent | 2.4 to 3.8 s | 2.2 to 3.2 s | 2.6 to 3.2 s |
| One for each group | 1.5 to 1.9 s | 1.3 to 1.6 s | 1.2 to 1.4 s |

On 2 cores the times were 4.4 to 5.9 s and 2.5 to 3.2 s. The metadata blocks remain the cost. Fully mapped volumes were not measured: they add one table lookup for each of up to 32 million extents.

### Large and full disks

The time grew with the provisioned size, because each GiB of each disk cost a lock and a read of its map block, even if it was never written. One host also measured all pairs.

A listing now asks the metadata shard's primary which of 256 map blocks it stores, and reads only those. That is exact for committed mappings, because a map block is stored with its write intent
before its first mapping commits. Each pair is measured by another host. Wrong guess: that a primary already accepted that request for the metadata shard. It closed the session, and the host resent it for ever.

8 cores at a load average of 25 to 140, three listings each:

| Disks | Before | After |
|---|---|---|
| 2,500 of 200 GiB with 16 mapped extents, one pair | 5.5, 5.4, 5.6 s | 0.13, 0.17, 0.20 s |
| 400 of 3 GiB, empty; fully mapped, one pair | | 0.05 s; 0.14, 0.14, 0.15 s |
| 40,000 of 3 GiB in 16 pairs, empty; with 16 mapped extents | | 1.0 s; 1.7, 1.5, 1.4 s |

The time still grows with a pair's mapped extents, by about 0.08 s for each TiB. By extrapolation, a pair with 2,500 fully mapped disks of 3 GiB takes 0.7 s, and pairs run in parallel. 40,000 such disks need
480 GB on each side even with one block in each extent, and were not measured. A counter for each disk would need targets that know each extent's owner, which is a change of the store's format.
