# K1171: `check --repair` makes a healthy pair's names unchecked

Found by a model tester. In a pair that was once forced, opens waited for another pair, and the current disk was renamed with its duplicate.

**Cause.** A reset of the name filter dropped the volume epoch of the last check.

**Fix.** The reset keeps it. Its new generation already makes the filter incomplete.

**Tests.** `NameFilterTest.AResetKeepsTheVolumeEpochWhoseNamesAreChecked`.

**Cost.** None.
