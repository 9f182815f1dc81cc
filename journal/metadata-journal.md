# The metadata journal

## Problem

A flush after a first write must make the mapping durable without a second, serial commit, and a
fenced host's changes must be recoverable by the metadata primary alone. S2 asks for 10,000
transactions that are not yet in place.

## Options

These were compared by calculation; only the chosen one was built.

| option | 10,000 first writes | outcome |
|---|---|---|
| Whole block images (map and batch block) | 80 MB | Does not fit a ring that stays pinned in the cache. |
| Delta records that never cross a block | about 0.55 MB | A catalog page delta can be as large as a block, so it would need splitting into transactions that are not atomic. |
| Delta records in a byte stream (chosen) | about 0.55 MB | Space is reserved in bytes, with no padding. Replay drops an incomplete last record. |

## Decisions

- **Deltas are computed.** A caller writes a whole structure, and `Transaction::write_bytes` logs the
  runs that differ. It merges runs that are closer than a delta's 22 bytes of overhead, so the space
  that a write needs is bounded by its size. No operation has a record type of its own, and replay
  knows nothing about disks.
- **The replay position is in every journal block**, not in a separate tail block. The block that
  overwrites a slot thus carries the position that allowed it, and a checkpoint costs no journal
  write. After a checkpoint with no later transaction, replay reads records that it then skips.
- **The journal runs its own checkpoint timer.** The volume writes metadata back after
  `host.dirty_timeout` but does not report it, so the transaction count would have stayed high
  after the blocks were in place, and S2's precondition could have been met by a stale number. The
  count is still an upper bound after a lock callback. `ReplaySummary::transaction_count` is exact.
- **Space before pins.** Waiting for a checkpoint with a pin held looks harmless, because a
  checkpoint needs no lock. But all the space can be reserved by tasks that wait for that pin. So
  creating many disks holds an advisory lock, not a pin, and makes one transaction per disk. The cost
  is that a crash can leave part of the list created.

## Measured

Fencing a host with 10,066 pending transactions on about 2,900 map blocks took 22, 12 and 11 ms of
wall time in the unit tests' cluster, whose logs are in memory. That is the processor time of the
replay; it leaves out the store's reads and the commit.

## Tests that could not fail

Rules were removed one at a time to test the tests. Two removals went unnoticed at first:

- Reusing a ring slot too early passed the test that replays every committed state, because the
  checkpoint always committed in the same batch as the overwrite. A test now holds the commits and
  requires the journal to stop at its capacity.
- A flush that omits the journal passed the random crash test (three scripted tests failed), because
  other activity flushed the journal before the crash. Half of the crashes now follow a flush
  directly, and seed 1 fails.
