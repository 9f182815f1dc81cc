# What a request depends on

K901 to K903 had one cause: a request relied on metadata that another task of the same host had changed. Other hosts are no danger, because a lock is
released only after a commit. The rule is I25.

## Mappings

Each task used to remember the journal position of its own transactions, in five places. The merge was a second writer of a live head, which none of them covered.

| Option | Verdict |
|---|---|
| The merge commits its mappings before it unpins the block | Rejected. It fixes one caller, and the repair's `replace_block` has the same mistake |
| Every flush commits the whole journal | Rejected. A saved overwrite would wait for the first writes of other disks |
| A flush commits every uncommitted block of the disk's maps | Rejected. During a merge the disk nearly always has one, so a fence would make an attachment stale whose writes are all committed |
| The journal keeps a position for each uncommitted block, and each modification takes over those of its range | Chosen. It replaces the five assignments |

`replace_block` appends no record. Its block gets the position one beyond the journal's end, which only a later flush reaches.
The map of positions is empty unless something is uncommitted, so a cached write pays for two lookups in an empty tree.

The first version of the test passed without the fix. The first mapping of a map block is sent at once, with the write intent, so only the second one can be lost.

## Chains

| Option | Verdict |
|---|---|
| A snapshot's creation also waits for the reads | Rejected. A backup would wait for a read that waits for a silent host, and every read would need a counter |
| The merge waits for the readers of older chains | Rejected. It can run on another host, so it would need a probe |
| A query is repeated if the chain has changed by its end | Chosen. One comparison of pointers. A modification needs nothing, because the creation waits for it |

A read that needs no task keeps its provider's map block pinned, which excludes the merge.

## Sizes and heads

A plain first open commits the header, and with it everything earlier. Connects with a token and reopens commit nothing. Instead of a commit in each of them,
the catalog's one lookup function waits for its page.
