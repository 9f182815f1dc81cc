# K830: The resync of a blank drive stalled all writes

- **Found by** the fault table, whose spare stalled writes for 457 to 761 ms. A model tester found the joiner's memory (K984).
- **Symptom.** At a quarter of the size, in memory on a busy machine, seven runs had a longest stall of 31, 103, 223, 1,105, 1,497, 1,672 and 2,244 ms. The long ones came in the copy's first two seconds.
- **Cause.** Before a joiner stores a block of stamps, it discards each extent whose stamp changes. On a blank drive that is every extent, and each discard was an entry of the log, which the copy's window did not count.
  A few hundred copied blocks thus kept the joiner's logs busy for 0.5 s, in batches that each took a buffer of 1 MiB. The primary took that for a drive that writes 100 blocks per second, and granted its writers the lowest rate.
- **Wrong guesses.** The publication of the staged metadata, and the copy's accumulated entitlement. The grant also amplified any pause of a joiner ([K1430](K1430-paused-joiner-slows-all-writers.md)).
- **Fix.** The store logs no discard of blocks that it neither has nor is about to get. Applying such an entry changed nothing.
- **Gain.** Four runs had 51, 67, 91 and 111 ms, where their seconds before the fault had 25 to 51.
- **Open.** The waits on contended shared blocks, which are probably K985.
- **Test.** `InstallTest.DiscardsOfEmptyExtentsShareOneBatch`.
