# Giving up a pair that has lost both stores

Following the manual's own procedures showed a dead end. With two blank drives, `format` refused a pair that had served, `force` had no store to
force, and `pair remove` could not list the disks. The disks' names stayed taken, and `wait`, `check` and `disk list` failed for ever.

The command must never act on an outage, and no former store may serve afterwards.

| Option | Finding |
|---|---|
| Mark the pair as dead, and skip it everywhere | Not built. Every command, the name filters, placement and the fences would need the case, and pair 0 holds the list of pairs |
| Format both stores first, and then force one | Built first. One of four tests failed: after a cold start, the empty store had records before the override, which then refused it for good. Probably a shard whose saved floor was still zero had started by itself |
| **One view forces a blank target under a new volume id. The target formats its store when it sees that view** | Chosen. The monitors check both stores in the decision itself, and no store exists before it, so a refused or killed command leaves nothing behind |

The reset adds no recovery rule. It combines three existing ones:

- It is an [override](overrides.md), with the same tickets and confirmation, to the oldest possible log.
- It starts a volume epoch at once, so every client of the pair is stale, although a new disk may get a lost one's name and id.
- The [volume id](history-ids.md#the-volume-id) makes every former store foreign. Such a store is neither served, forced nor overwritten.

It therefore has no Spin model of its own. One scripted simulation runs it; the random faults do not.

A target counts as blank under the rules of [store-last-copy](store-last-copy.md): not if its file system is unmounted, or if the device that held the store
reads as zeros. The cost is that two drives that were really erased cannot be reused where they were.

In 48 trial runs, a pair lost both stores at a random time of a `disk move` into or out of it, and was reset. Every remaining disk had its data, `check` passed, and
each lost name could be created again.
