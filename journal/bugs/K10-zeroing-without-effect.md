# K10: Trim and write-zeroes succeeded without effect

Found by the history tester, a model.

**Symptom.** 11 of 16 requests with FUA succeeded, and their ranges kept the old data.

**Cause.** The first read of the map block gave a lost image, so there was no extent to zero. The second found the block
repaired, and no lost entry to update.

**Fix.** The request fails if the map block that it has pinned is damaged. With an absent peer it already fails at that
pin (K6).

**Cost.** None.

**Tests.** `UnavailableBlockTest.ZeroingFailsIfItHasNotSeenTheMapping` fails without the fix. The tester's script
passes.
