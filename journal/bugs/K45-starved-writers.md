# K45: Flushes starved the write-back, and a flood starved a large write

Found by the cache tester, a model.

**How it showed.** On disks that take 30 ms, a writer at the dirty limit got no reply while three other disks flushed in a
loop. With `host.dirty_limit = 4M`, a write of 1 MiB waited for as long as another disk flooded.

**Cause.** While commits are slow all senders share one window, and the flushes refilled it first at every commit. Heavy
writers refilled the dirty budget to 7/8 although a light writer waited for more than the last eighth.

**Fix.** The write-back goes first once every flushing disk has had a turn. No heavy writer is served while a light one waits.

**Cost.** In an overload the flushes of N disks get N of N + 1 turns while the write-back has due blocks.

**Tests.** `Starvation.FlushesOnSlowDisksLeaveTheWriteBackATurn` and
`Starvation.AFloodLeavesTheDirtyBudgetToALargeWriteOfAnotherDisk`.
