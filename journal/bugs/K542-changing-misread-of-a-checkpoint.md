# K542: A changing misread beside a damaged checkpoint page got a recoverable store formatted

Found by a store tester, a model. The fix for [K451](K451-misread-store-is-formatted.md) was incomplete.

**How it showed.** A chunk's parity page was damaged, and for 7 s each read of the page before it had another flipped bit. The store was formatted, with the last good copy of a block.

**Cause.** The error of `load_checkpoint` had a checksum of only the second bad page, so the opener saw the same damage for 5 s.

**Fix.** The checksum covers every page of the chunk that was read. It costs one more copy of each page in memory.

**Other errors.** Three errors of a recovery name no checksum: `are not consecutive`, `has another owner` and `does not follow the state`. They were left so. Each compares structures that have passed their own checksums, so there are
no damaged bytes to name. The format that follows them now also waits until the peer has [verified its blocks](K451-misread-store-is-formatted.md#the-same-wrong-bytes-for-5-s). This is from reading the code; no test reaches them by a misread.

**Test.** `DamageTest.CheckpointErrorChangesWithTheFirstDamagedPage` in `store_test` fails without the fix.
