# When a store may be formatted or closed

**Problem.** Five histories destroyed the last intact copy of a block: a disk that read as zeros (K451), a deleted store beside an unreadable or
just zeroed peer (K630, K631), SIGKILL with a deleted store, and a monitor that overwrote a foreign state. Each earlier fix had added a flag to
the heartbeat and a special case to the monitors.

**Rule.** No copy is formatted or closed until another has been verified since the fault. `models/store_loss.pml` checks it for one block (47 states),
and fails without each of its four parts. The model was written after the code, so it guided nothing.

| Question | Options | Choice |
|---|---|---|
| Is a device of zeros new? | Always verify the peer first: with one corrupt block, 0 of 7 shards became redundant (K451). Compare the device's identity | The identity, in the view. An unknown identity counts as the same device |
| What survives a deletion? | The descriptor alone. A second hard link | The link, only while the store is open, so deleting a stopped target's store still frees its space |
| What does a start do with that link? | Restore the store by itself: a deletion is also the documented way to discard a damaged store, which would then return. Keep it under another name | Keep it, name it in `status`, and remove it once every shard is a proven backup or primary. The view's in-sync sets were the first idea, but they still list a target that has an old copy |
| When does a target with a lost store exit? | After a new read of the peer's superblocks, which only narrows the interval. After the peer has read all its blocks | The latter, which also repairs from the lost store. It delays the replacement by one read of the data |
| Which of two lost stores leaves? | An automatic drain, which nothing cancelled (K632). An order of conditions in the view | The order: present, lost, unreadable, lost and damaged. It replaced `drain_overwritten_store` and `may_exclude_leaving_peer` |

A file system with space for only one store would have stopped every replacement. The kept file is then removed once the peer has verified its blocks.

**Limits.** If both links are deleted, SIGKILL destroys the store, and no program can prevent that. A peer that fails after its verification then
leaves no copy; that is the single-copy window. Erasing a device no longer declares it blank, because a misread has the same bytes.
