# K915: A moving disk is omitted, listed twice or not found

Found by a model tester. During `pair remove`, 2 of 100 lists lacked a disk. A command that waited behind a move, and an open during two moves, reported `not_found`.

**Cause.** The pairs were read at different instants, a search was repeated only once, and only requests with a `name` followed their disk.

**Fix.** The scans of one list pass a barrier, and a search compares bucket versions; see [the design](../name-claims.md). Deletions of one disk and creations of snapshots follow their disks, by id. A deletion of several reports `busy`, because a repetition could delete a new disk of a deleted one's name.

**Tests.** `test_each_list_has_each_moving_disk_once`, and the tests of `NameSearch` with moves.

**Cost.** With several pairs, a list takes one more lock and round trip, and a move deletes its source only between the lists' scans. `NBD_OPT_LIST` has [another rule](K1142-export-list-misses-a-moving-disk.md).
