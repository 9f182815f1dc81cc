# K1540: A detach that waited for a pair blocked the token's other disks

- **Found by** a model, while looking for the mistake of [K969](K969-outage-reaches-other-pairs.md) elsewhere.
- **Symptom.** After `detach TOKEN DISK` had timed out in an outage, no disk of another pair could be attached to or detached from that token.
- **Cause.** A detach runs to its end, and held the token's lock.
- **Fix.** A detach that names disks locks only those. Commands for the whole token still wait for it.
- **Cost.** None.
- **Test.** `test_detach_that_waits_for_a_pair_blocks_no_other_disk_of_its_token`.
