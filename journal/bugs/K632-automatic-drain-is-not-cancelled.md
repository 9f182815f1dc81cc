# K632: The monitors' own drain does not end if the intact store returns first

**Found by** a tester (a model). One store was renamed and the other truncated. The first was renamed back, and the second
then replaced. Its target stayed drained until `target undrain`, which `status` names. No data is lost.

**Cause.** A regression from `drain_overwritten_store()`. `cancel_drains()` runs only while an in-sync store is lost, and
the view does not distinguish that drain from an operator's.

**Open.** No fix was tried, for lack of time; it needs a new field of the view. The drain stays, because data is lost without it.

**Test.** `test_automatic_drain_ends_if_the_intact_store_returns_first` is an expected failure.

## Closed in 0.3.0

The view ranks the two losses, so the monitors no longer drain a target; see [store-last-copy](../store-last-copy.md).
`test_no_drain_remains_if_the_intact_lost_store_returns_first` replaces the expected failure.
