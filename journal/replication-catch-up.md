# One catch-up mechanism, driven by a cursor

## Problem

A target that returns must copy at most twice what changed, under full load, and may be interrupted
at any point. The store recycles its log, so the records that it missed may no longer exist.

## Options

| Option | Assessment |
|---|---|
| Ship the missed records, and copy blocks only if they are gone | Two mechanisms. Under Zipf traffic the log is several times larger than what changed. Not built. |
| Repeat passes over the changed blocks until few remain | A pass ends only if copying outruns writing, which is not true of random reads against sequential writes. Not built. |
| One pass, and forward what commits behind the cursor | Ends after one pass at any load. Chosen. |

The primary keeps only uncommitted records in memory. They serve a reconnect, and the step from the
copy to streaming. Any other difference between two logs is an exclusion followed by a resync, also
after a restart. That costs a view change, and removes every path on which an in-sync target
truncates on the order of a primary whose disk might be old.

## Details that were not obvious

- A read that is in flight when its block is overwritten would undo the forwarded write. Forwarding
  removes the block from the masks of pending reads. The first test of this race ran under random
  load and never hit it, which its coverage counter showed; the test now delays one read by 300 ms.
- Forwarding uncommitted records would save nothing and is wrong: if the source restarts and loses
  one, the joiner keeps a block that no change tracking covers (`FORWARD_UNCOMMITTED` in
  `models/resync.pml`).
- One window for copied and forwarded bytes would let the foreground starve the copy. There are two
  counters, which the joiner returns once they are durable.
- A joiner that is slower than the foreground cannot be dropped, or it would never join. At 64 MiB
  of backlog, commits wait for it instead.
- The first plan sent all discards in a pass of their own, so that a nearly full joiner never holds
  old and new data together. Starting over with an empty shard when the store refuses the space is
  shorter, and costs nothing in the usual case.

## Measured

`fencevol-bench scenario resync` with 8 hosts, 100 disks, 256 MiB of data and 10,000 ops/s, one run,
on a machine with a load average of about 44 on 32 cores: 42.6 MB changed, 47.0 MB were copied, in
0.83 s. The saved-write p99 was 19.9 ms during the resync and 12.3 ms after it; on that machine
neither says anything about the target of 5 ms. The copy window of 512 KiB is an estimate from the
disk's bandwidth and has not been tuned.

## Not built: continuing a copy after its link breaks

The rewind after a stall keeps its progress because the same session delivers everything that was sent.
A new session cannot assume that. It would need the cursor and the LSN as of the joiner's last durable
progress, a `BeginResync` that does not clear a copy from base 0, proof that the joiner is the same process
and has not cleared its store since, and the discards for extents beyond that cursor that were partly sent.
An error in any of these makes a replica with wrong blocks in sync, while the present behaviour only costs
time. It needs an extension of `models/resync.pml` first.
