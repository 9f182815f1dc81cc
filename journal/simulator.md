# The simulator and its checkers

## Problem

The protocol had been reviewed on paper only. A fault test on real processes takes seconds and does
not repeat. The aim was 100,000 runs of 30 simulated seconds in 20 minutes on 28 cores, which is
0.33 s a run.

## Decisions

The rejected options were not built, so they have no figures.

| question | choice | rejected, and why |
|---|---|---|
| When do clients send? | In bursts that start up to 4 ms before each fault begins or ends | A steady rate: 2,700 requests spread over 30 s would rarely be in flight at a fault |
| How is linearizability checked? | Unique values, and the pairwise test of Gibbons and Korach for each cell; 1.7% of the CPU time | A search over orders: exponential on hot blocks, and lost writes multiply the states |
| What may a fence lose? | An unsaved write orders only the reads of its own epoch and reads that end before the epoch bump | Ignoring all unsaved writes of a fenced epoch: it would miss locks handed on too early (I5) |
| When is the epoch bumped? | When a monitor first sends such a view, read from the simulated network | Polling `status`: too coarse, and blind in a partition. Hooks: test code in production |
| How are invariants removed? | Exact replacements in a copy of the sources | Switches in production code |

Zeros are not unique values, so each read of zeros is matched separately against the trims and the
initial state. That can miss an anomaly that involves only two such reads.

## Measurements

On a shared 32-core virtual machine:

- One seed takes 0.10 to 0.24 s of CPU (seeds 1 to 8). The profile is flat; the event heap leads with 6%.
- At 777472b, seeds 1 to 20,000 took 191 s in 16 processes, and none failed. They covered 724,442
  simulated seconds, 53.5 million successful requests and 94,899 fenced epochs, and reached 129 of
  the 145 counters.
- Never reached: `disk.{catalog_page_added,check_repeated}`,
  `membership.{heartbeat_rejected,monitor_disk_foreign,monitor_forced,peer_rejected}`,
  `nbd.{connection_limit_reached,disconnect_after_partial_reply,reconnect_to_replaced_disk,unidentified_client_refused}`,
  `replication.{repair_failed,resync_stalled}` and
  `store.{checkpoint_waits_for_space,large_batch_metadata,lost_block_installed,segment_prewritten}`.

Mutations at b2c5d27, with the first seed that was reported:

| removed | seed | violation |
|---|---|---|
| I1, the host's lease check | 4 | P4 |
| I4, the target's epoch check | 555 | P3 |
| I5, locks kept until `fenced` | 15 | P1/P2 |
| I9, commit before a downgrade | 4 | P2/P6 |
| I12, waiting for the backup | 12 | P1/P2 |
| I13, the duplicate check of direct requests | 50 | P1/P2 |
| I16, a target's disk proof | 352 | P1/P2 |
| I16, a monitor's catch-up | 16 | two views with one version |
| I19, versions in replay | 2 | P1/P2 |

## What it found

No run of the unmodified code returned wrong data to a client. The `bugs-*.md` files describe the
defects: writes that hung, healthy hosts that were fenced, read errors that reached clients, a
repair without effect, resyncs that never fit, and an override that discarded saved writes.

Linking every module into one program under UBSan also showed that `Superblock`, `Hello`, `Probe`
and `Lifetime` each named two types. The first report looked like a miscompiled coroutine; in fact
the linker had merged the templates of two `Task<Result<Superblock>>`. `scripts/lint` now rejects a
repeated type name.

## Wrong guesses

- Independent faults were expected to cover I16. Without a target's disk proof, 1,500 seeds showed no
  wrong data: the peer was nearly always there to correct the stale disk. The fault now also takes
  the peer down in 40% of the cases. The monitor's mutation then went from seed 816 to seed 16.
- Stores of 8 MiB were meant to stress everything, but they leave hosts so little credit that a
  large write is written through. Some seeds now have 1 GiB.
- A passing seed is not always a correct run. The override bug showed only as a counter that one
  seed in 20,000 reached, because the run itself acted as the operator.
- The fence checker raised two false alarms, and now accepts both cases: a host that stops before it
  has seen its new epoch, and a join that is committed after the joining process has died.
- The mutation of a target's disk proof was caught only by luck, and after a change of the fault mix not
  within about 2,500 seeds: the committed floor exposes every copy that is older than the last report.
  Half of the old copies are now taken just before the failure, and seed 46 catches it.
