# K1006: A move or a merge gave other disks `ENOSPC`

- **Found by** model testers.
- **Symptom.** Writes of an unrelated disk failed during a move that could not fit, and during a deletion of snapshots in a store that was 75% full.
- **Cause.** A move found a full destination by filling it. Up to 64 merges each copied 32 MiB before they freed anything.
- **Fix.** Both [measure the free space](../returning-space.md#the-free-space-k1006) first (I27). `pair remove` uses the same formula.
- **Cost.** A measurement takes one request for each used group of 8 GiB. A move also reads each extent's mask first. In the last 2% of a store,
  a merge that would add blocks only frees the hidden ones, and leaves its layer.
- **Tests.** `test_move_that_does_not_fit_leaves_space_for_other_disks`, `test_merges_in_a_nearly_full_store_leave_space_for_other_disks`.
