# K241: After read errors, compaction destroyed a block that was misread once

- **Found by** the core tester, a model, by reading. A unit test reproduced it.
- **Cause.** The five failures after which a block is [moved as corrupt](K160-compaction-moves-a-misread-block.md) were counted for its segment. Read errors, and the mismatches of other blocks, counted too.
- **Fix.** They are counted for each block, and only consecutive mismatches count. A new mismatch restarts the delays between the attempts.
- **Later.** The final fix of K160 never moves such a block, and has removed the counts.
- **Cost.** About 50 bytes for each block that differs from its checksum. A log that lacks space can wait 3 s more after read errors.
- **Test.** `CompactionReadError.EarlierReadErrorsDoNotMakeAMisreadBlockCorrupt`.
