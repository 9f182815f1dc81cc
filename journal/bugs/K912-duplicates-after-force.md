# K912: After `force`, two disks keep one name

Found by a model tester. Opens alternated between the current disk and the copy that `force` had restored.

**Cause.** The check of the restored names took an unsettled entry for no disk. In a closed pair, the monitors refused the copy's new name.

**Fix.** The check uses the router's search, which settles such an entry first. A recovery resets the name filter, which a closed pair permits. A search that finds two disks fails, `check` reports them, and `check --repair` renames both.

**Tests.** `NameSearch.ARestoredCopyIsRenamedAlthoughTheMoveOfItsDiskIsUnsettled`, `test_duplicate_that_force_restores_in_a_closed_pair_is_renamed` and `test_duplicate_names_of_release_0_3_0_are_reported_and_repaired`.

**Cost.** A search that has found its disk waits up to 250 ms for the other reachable pairs whose filters match. Normally there is none. Duplicates of release 0.3.0 are not detected by an open while one of their pairs is slower than that.
