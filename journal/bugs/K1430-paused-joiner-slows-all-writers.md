# K1430: A pause of a joiner gave every writer the lowest rate

- **Found** while tracing [K830](K830-blank-joiner-stalls-all-writes.md), in the logged grants of a primary.
- **Symptom.** After a joiner had paused for 150 ms, its primary granted each disk 4 blocks per second, although no commit waits for a joiner.
- **Cause.** The grant falls with the queue's length divided by the delivery rate, and that rate came from the last acknowledgement alone. The first one after a pause covers a few blocks and the whole pause.
- **Fix.** The rate is the highest of the last 0.5 to 1 s. No sample exceeds the rate of a slow link, so a fast writer on one is limited as before.
- **Cost.** If the link slows down during the copy, this limit follows up to 1 s later. The queue keeps its own bound meanwhile.
- **Test.** `ResyncWithAPausingJoiner.KeepsTheRateOfASmallWriter`, whose longest interval between two blocks was 250 ms before.
