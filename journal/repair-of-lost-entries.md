# The repair of a lost catalog entry

An entry is stored in its catalog page and in its header. If both were lost, the repair made its slot an ordinary disk with a new id.
With layers, that exposed another disk's data (K917), showed a snapshot as the disk (K918), and freed a template (K1140).

| Option | Result |
|---|---|
| A third copy of each entry | A new format, and a further block in each change. It only moves the limit |
| Refuse the repair | One damaged page stops every scan of the catalog, and so lists and deletions |
| Take the only unneeded layer as the parent or the head | The first plan. An interrupted rollback leaves such a layer, and the disk would read its data |
| **Link only what has no alternative** | Chosen |

The other entries give the id, the owner and the size. The head of a lost disk is its only unneeded layer, provided that no other
layer's entry is lost. A parent is proven if the owner has exactly one layer that is no descendant, and its absence if no template
exists. Otherwise the layer's holes are lost data, and each unneeded layer gets a clone, so nothing is freed.

The writes are ordered so that an interrupted repair leaves the next one no more certain: first the lost holes and heads, then the
clones, the owners, the other entries, and the damaged pages.

## Limits

- In a pair with any template, the holes of a recovered disk's oldest layer are lost data, even if that disk was no clone.
- If several entries are lost, nothing shows whether they were layers of one disk. Each returns as a disk, and its holes are lost data (K1312).
