# K1258: A spare with a damaged claim file exited at each start

Recorded by a model from the code. It is partly fixed.

- **Symptom.** One flipped bit in `spare-claim` stopped a spare that had replaced a target. After a power cut, its pair then waited for it.
- **Cause.** The file may have held a claim that is in transit, so starting without it could let two pairs assign the spare. The exit prevented that, but also the question to the monitors, which is safe.
- **Fix.** Such a spare reports the damage as its problem, so no pair names a vacancy to it. If a pair's reply has its assignment, it rewrites the file and runs as that target. Otherwise it is `unusable`, and reads the file again
  before each offer. An intact file of another cluster or release still makes it exit.
- **Cost.** None.
- **Tests.** `test_spare_in_use_restores_its_damaged_claim_file` and `test_spare_with_a_damaged_claim_file_makes_no_claim` fail without the fix.

**What remains.** A spare in use that has lost both that file and its store equals a new one. If its own pair does not answer, and another has a vacancy, both then have it as a target. Its store is blank, so no data is lost, but the first pair
keeps one copy until another spare replaces it. A spare without the file could wait for every pair's reply. That was rejected by reasoning: one pair's outage would then block every new spare, which is the more likely case.
