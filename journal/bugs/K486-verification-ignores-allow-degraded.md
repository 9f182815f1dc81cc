# K486: `--allow-degraded` could not end the verification before a full copy

Found by the core tester, a model, by reading. Reproduced on the simulator.

**Symptom.** After `force`, a block that neither target could read kept the pair degraded until it was overwritten.
`status` said only that the source was verifying its copy, and `check --repair --allow-degraded` had no effect.

**Cause.** `verify_common_blocks` repeated such a read without limit, and the operator's order reached only a running copy.

**Fix.** The verification first tries every extent once, and then repeats the reads that have failed. `status` names
the first such extent and the command, which gives up all of them together.

**Cost.** The order does not carry over to the copy, which waits for the same blocks and needs the command again.

**Test.** `ResyncAfterOverride.TheOperatorEndsTheVerificationOfBlocksThatNeitherTargetCanRead` fails without the fix.
