# Space that returns, and copies that take none from clients

The alternatives were compared by reading the code. Only the chosen ones were built.

## Trims above an ancestor (K1004)

A partial trim must hide the ancestor's block, and a dirty bitmap must list it (K910), so it stores zeros. No merge freed them, because
it cannot tell them from the zeros of `NO_HOLE` or of a write, which must keep their space.

| Option | Verdict |
|---|---|
| The merge frees every block of zeros | The first idea. It drops reservations (K1006), and thins a preallocated disk whose guest writes zeros |
| The trim copies the rest of the extent up, and makes it opaque | A trim of 4 KiB takes up to 1 MiB in the store, and in the next backup |
| `NO_HOLE` does that instead | The same cost for the small zeroings of ext4, and written zeros still lose their space |
| The masks of lost extents record the trims | A repair takes the existence of such a block as evidence of a loss |
| Advisory masks in an unused range | Chosen. A block is freed only if it is listed and reads as zeros, so nothing depends on a mask's durability, and no format version changes |

The journal of K910 rejected such a mask as the only record of a trim, which needs a commit before each. This one needs none, but for a block's first write.
Zeros stay while an older snapshot of the disk remains, because its bitmap needs them. Those that release 0.3.0 has stored stay until their next trim.

## The free space (K1006)

| Source | Verdict |
|---|---|
| A new field or request | Exact and cheap, but a new wire version |
| The monitors' reports | One request, but they lag, so a merge or a move after a deletion would be refused |
| `CountMappedBlocks` for every group | 1,024 requests of 16 KiB for the default volume, at each deletion |
| The same for the groups whose bitmap is stored | Chosen. It takes no lock. It omits metadata and cached writes, which the reserve of 2% has to cover |

No space is reserved on the targets. Instead each host takes an eighth of what it has measured, and then measures again. More than eight hosts
that copy into one nearly full store at the same instant can therefore still take the reserve.

The capacity comes from the sessions' `Welcome`. The growth of a backup's store does not renew the session of the metadata shard, so a host takes the
highest value of all its sessions.

## Deleted templates (K1005)

| Option | Verdict |
|---|---|
| Refuse a clone that could have no snapshot | It ends the dead end, but 31 dead generations keep their space |
| Give the layers to the clone's owner | Names, repairs and bitmaps depend on the owner |
| Merge under both maintenance locks | Chosen. The clone's lock is only tried, and the catalog is scanned again under both: a crashed merge of the clone's own can give the layer a second child |

The merge copies the template, which can take minutes, and no command has asked for it. It therefore releases the locks after 2 s, and continues in the background.

## Map blocks (K1007, open)

Freeing a map block returns its version to zero. A replay applies each delta whose predecessor version matches, and any host that once changed the block can
still have such a delta in its journal, for an unbounded time. Its fence would then map an extent that another disk owns. The deleting host cannot read
or advance other journals, so a safe fix needs a new request or a new replay rule, which release 0.3.0 lacks. It was not built.
