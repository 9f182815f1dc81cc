# K541: After read errors, two equal misreads made a joiner give up its intact stamps

Found by a store tester, a model. The fix for [K485](K485-read-errors-lose-a-joiners-stamps.md) was incomplete.

**How it showed.** A joiner's reads failed for 3 s, and then returned zeros for 0.2 s. Its source died during the copy, and after `force` all 2,048 saved blocks of an idle disk gave `EIO`.

**Cause.** One duration counted both kinds of failure, so the read errors used up the 2 s for the same wrong bytes.

**Fix.** A second duration counts the same wrong bytes, and restarts at each read error or change of the bytes. The total stays limited to 30 s.

**Cost.** A sector that alternates between errors and wrong bytes delays a resync by 30 s instead of 2 s.

**Test.** `UnreadableStamps.AreComparedAfterReadErrorsAndABriefMisread` in `replication_test` fails without the fix.
