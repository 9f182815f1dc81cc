# K209: One bad block before a torn batch stopped all I/O after a power cut

Found by the second core tester, a model.

**Symptom.** A power cut tore the last batch, and the header block of the batch before it was bad. The target never opened its store, and its intact peer waited for it.

**Cause.** The parity of that block was in the torn batch. The start saw a later header, and refused the log before it asked its peer.

**Fix.** If no batch follows the torn one, the rule of [K123](K123-bad-sector-blocks-cold-start.md) applies: with at most one bad block, and a peer whose log reaches every known position, both batches are dropped as torn.

**Cost.** As in K123, nothing detects a peer whose old disk lacks only the dropped batches, once the hosts have rebooted too.

**Test.** `test_bad_block_before_a_torn_batch_does_not_block_a_cold_start`.
