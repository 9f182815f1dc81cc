# Lost metadata blocks

## Problem

At a6518d9, one block of a journal ring without an intact copy made the replay retry for ever. The host
kept its locks, and the next primary granted nothing. A lost superblock kept every host from serving,
and a lost map block made its disk undeletable. `tests/cluster/test_repair.py` flips one bit of such a
block in both stores.

The hard part is a lost journal block that may have held transactions. Blocks are written in place at
different times, so the stored state can have a hole where a saved write was mapped, a batch that still
lists a mapped extent, and a map entry for an extent that another disk has received since.

## Which blocks can lack changes

| Option | Result |
|---|---|
| Write each journal block twice | 4 KiB more in every journal commit. Both copies lie side by side in the store's log, and the general case is still needed |
| The fenced host's exclusive locks | Unknown after a failover or a power cut, which is when journals are read from the disk |
| Everything, then reconcile | Stops all disks until an operator acts. It misses an extent that one host trimmed from one disk and mapped to another within the lost records: the result is consistent, and wrong. Kept only for journals of 0.1.0 |
| The last writer in each block's header | Marks every map block that the host has changed in its whole epoch |
| **A write intent that the checkpoint clears, and write-through for all but first writes** | Chosen. Marks the map blocks with first writes in the last 5 s, and their mapped entries stay valid |

The cost, counted from the code: one more block write for each map block and batch in each checkpoint
interval in which it has a first write, and the blocks of each refill, trim, open and catalog change
at once instead of at the checkpoint. No request waits for a further round trip.

## Versions

A rebuilt block needs a version above all earlier ones, or a live host's old journal records would apply
to it after a later fence. The view's version does not change between two losses. One log record holds
at most 47,010 deltas, so 65,536 times the LSN is a bound. The primary puts it into the empty image with
which it answers the read. The same number restarts a header's counters and a bitmap's free count.

## Proving a leak under load

`check` proves a leak only in a group without a free during its scan. A guest that trims steadily would
keep a repair from ever finishing. Holding the bitmap's lock during the scan breaks the lock order. So
the bitmap has a second bit for each extent, which the repair sets and a free clears.

## Lost data

A first design had one flag for each extent, cleared by a write of the whole MiB. `nbdcopy` and guests
write less than that, so a backup could not have been restored. Filling the rest with zeros would hide
the loss. A mask of overwritten blocks makes lost data behave like a corrupt data block.

## Wrong guesses

- "A mapping can always be deferred." For a lost extent the mask then outlived the mapping, and the
  overwritten block would have read as zeros. Such a mapping is written through.
- "No leaked extent holds data, so a lost map block had only holes." Not after an earlier repair of the
  same block, whose flags are gone with it. The repair now leaves a mask block behind as a record.
- "The replay can skip an unreadable block." An absent target can return with a copy that lacks the
  skipped deltas. The primary stores the loss.
- "One pass frees everything." An extent that was mapped twice loses both mappings, and is leaked only
  afterwards. `LostJournalTest.AJournalWithoutWriteIntentsMakesEveryDiskWaitForTheRepair` found it.

## A test that damaged the wrong journal

`test_lost_journal_block_fails_only_ranges_that_it_may_have_mapped` failed in 3 of 500 runs: the replay succeeded although both copies were
damaged. A stale page cache was the first guess, and direct reads refuted it. The damaged block belonged to host-0. Ids follow the order
of the joins, and the test had assumed that host-1 has id 1. With the id looked up, 500 runs passed, 8 of them with the other order.
A model-labelled second reading found the test as strict as before.
