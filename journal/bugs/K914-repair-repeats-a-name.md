# K914: A repair gives disks of two pairs one name

Found by a model tester. Two repairs both chose `recovered-603979777`, and opens returned either disk.

**Cause.** Ids repeat across pairs, and the repair searched only its own.

**Fix.** Outside pair 0 the name has the pair's index, and the repair claims it in all pairs. A damaged page of another pair does not stop it, because two repairs would otherwise wait for each other.

**Tests.** `test_repairs_of_two_pairs_choose_names_that_no_pair_has`.

**Cost.** Such a repair fails while another pair that may have the name is down.
