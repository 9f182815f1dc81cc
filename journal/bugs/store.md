# Bugs found in the store

## A truncation waited for space that only a commit could free

Model test, seed 16 of its first version: no progress with 14 free segments. Uncommitted overwrites
had filled the store, the truncate entry was queued behind records that waited for a segment, and the
contract forbade commits until the truncation was durable. The removed part of the tail already
released its space at the call; the part that remained could not. Commits are now allowed during a
truncation.

## A read error shortened the log

`ReadErrorsDoNotShortenTheLog`: the durable LSN was 270 instead of 271 after an open with failing
reads. Unreadable blocks were returned as zeros, which is right for data, because the checksum then
fails. In recovery, zeros looked like the end of the log, and the recovery checkpoint made the loss
permanent. An unreadable superblock would have looked like a blank store. Recovery now fails with
`io_error`, which unlike `corruption` does not lead to a reinitialization.

## Restarts filled the store with checkpoints

`RestartsDoNotExhaustTheStore`: the log waited forever after 1,954 restarts. Each start writes a
checkpoint. The sweep advanced only after it, from a timer, and a group without writes never wrote a
second checkpoint, so its stream was never trimmed. The sweep now advances before the first one.

## A victim could be reused while compaction read it

Found by reading the code. If all blocks of a victim died during its evacuation, a checkpoint could
free it. The same block, written again with the same content to the same location, would then have
been moved to a copy of other data. Compaction now holds a reference to the victim.

For a long time no test failed without that reference, or without the one that keeps a just closed
destination from being freed between two slices of the relocation. Through the whole store a test cannot
time a checkpoint that exactly. `compactor_test.cpp` runs the compactor without a log and begins the
checkpoint itself. Both references are needed: without either, the pool hands the segment out again, in the
second case with a live block in it.
