# K243: `scrub` passed with damaged superblocks

- **Found by** the operator tester, a model, by reading.
- **Symptom.** With a flipped bit in a superblock, `scrub` succeeded and left it. With one in both, the next start would find the store unusable.
- **Cause.** Only a start rewrote them. The running target looks only for their owner.
- **Fix.** `scrub` compares both copies, rewrites them if one differs, and verifies the result. It fails instead if the file has a foreign signature, or if its owner cannot be recognized.
- **Cost.** Two reads. The background scrub still leaves them alone, because it must not write over what another program may have written.
- **Tests.** `test_scrub_rewrites_damaged_superblocks` and `test_scrub_keeps_a_foreign_signature`.
