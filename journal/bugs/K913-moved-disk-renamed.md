# K913: The only copy of a moved disk is renamed as a duplicate

Found by a model tester. A disk that moved into a pair during the check of that pair's names became `vm.restored-1-2`.

**Cause.** The check read the source before the move, and the destination after it. It ran at all because each reset of the filter dropped the record of the earlier check (K1171).

**Fix.** The check acts only on two equal rounds of answers, and a reset keeps that record.

**Tests.** `NameFilterTest.AResetKeepsTheVolumeEpochWhoseNamesAreChecked`, and for the search `NameSearch.ADiskThatMovesDuringEachOfTwoSearchesIsFound`.

**Cost.** None. The monitors' format is unchanged.
