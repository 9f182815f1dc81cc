# K102: A host leaked 20 bytes for each saved write

Found by the core tester, a model.

**How it showed.** With no fault, a host grew by 1.7 GB a day at 1,000 saved writes a second on one open disk.

**Cause.** `SendWindow` dropped its committed entries only when it was asked for its size, which happens only while the shard
has a whole window in flight.

**Fix.** It also drops them when it adds an entry. No cost.

**Test.** `Resources.SavedWritesLeaveNoMemoryBehind`.
