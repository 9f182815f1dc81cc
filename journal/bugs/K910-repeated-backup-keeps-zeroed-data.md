# K910: A repeated incremental backup kept data that had been zeroed

- **Found by** a model tester.
- **Symptom.** A backup failed halfway, and the client then zeroed a range that it had copied. The repeated backup succeeded, but kept that data.
- **Cause.** The range was a hole in the base and in the new snapshot, so the bitmap omitted it. The recipe assumed that its copy still equalled the base.
- **Fix of the recipe.** It durably lists its ranges before it writes one, and a repetition copies those too. That also covers a rollback between the attempts, which no bitmap can.
- **Fix of the bitmap.** If the head's parent belongs to the same disk, each zeroing leaves a mark that release 0.3.0 also understands. Where no ancestor has the extent, the map entry
  becomes opaque, which hides nothing, and the blocks are freed. Otherwise, or if that flag would need space or a silent host's lock, the blocks are stored as zeros.
  Only `NBD_CMD_TRIM` of a hole leaves no mark. A clone without snapshots is unaffected.
- **Cost.** The first partial trim of such an extent takes one metadata commit, and the bitmap lists up to 1 MiB of holes for it. In an extent that a snapshot shares, a partial trim
  frees nothing, and zeroing a hole takes space. On a busy machine that first trim took 49 to 94 µs of the host's processor time, against 36 to 68 µs (three runs each).
- **Tests.** `test_repeated_backup_undoes_the_failed_attempt`, `test_bitmap_lists_each_change_that_leaves_a_hole`, and the tests of `LayerIoTest` that name this bug.

The other designs were compared by reasoning:

| Design | Why not |
|---|---|
| Always store zeros | Small trims would free no space on any disk with a snapshot. This was long taken for the only mark of a block |
| List the holes of every extent that a newer layer maps | It costs a write nothing, and covers old data. But a write of 4 KiB to a new extent would list 1 MiB |
| A mask of trimmed blocks in the metadata | Exact, but a new format, a commit before every small trim, and new work for merges and repairs |
| Also mark each trimmed hole | Each `fstrim` would put all free space into the next backup, and a trim could fail on a full store although no snapshot holds its range |
