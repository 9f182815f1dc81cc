# K108: Read errors repeated an old rollback's recovery

Found by the core tester, a model.

**Symptom.** With the superblock unreadable at a host's start, and read errors at the first open, 16 of 16 blocks that
were saved after a rollback read as zeros.

**Cause.** The host stored a substitute over the intact superblock, which forgot the recovered volume epoch. K78
followed.

**Fix.** Those of K6, K24 and K78, each of which suffices.

**Cost.** Theirs.

**Tests.** `UnavailableBlockTest.AHostWaitsForTheSuperblock` fails without the fix, and
`AnUnavailableSuperblockDoesNotRepeatARecovery` covers the sequence. The tester's script waits for the host while the
superblock is unreadable, which no longer ends. With a pause of 3 s in its place, it passes.
