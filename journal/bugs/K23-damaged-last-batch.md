# K23: A damaged last batch was silently dropped as torn

Recorded in the review of old disks, and reproduced by the operator tester, a model.

**Symptom.** After a power cut within 40 ms of a commit, with a blank peer and one flipped bit in that batch, all its saved blocks read as older data.

**Cause.** No position covered the batch, so recovery took it for torn. The monitors then accepted the shorter log, because it reached their floor, which lags.

**Fix.** A start that drops a batch without exact positions records `LogEnd::torn`, which lasts until the shard's next record, and the target reports it. If the peer has
lost its copy, only the hosts can know whether the batch was committed. The monitors therefore accept such a log only while no host is `fencing` or `stopped`, and each active
one has reported. Otherwise the volume waits for `force`, which rolls back and says so. An unreadable last batch is covered by K77.

Keeping the batch was no option: had it really been torn, its blocks would have replaced saved data by errors. A first version also waited if the peer was merely behind a target
that had committed alone (seed 35), although the floors cover those commits.

**Cost.** A power cut that really tears a batch and also destroys the peer's disk now needs `force`. The simulated operator forces in that case.

**Test.** `DamagedLastBatch.WaitsForAnOverrideIfNoHostRemembersTheCommit` fails without the report.

## An erased header, and an old peer

**Cause.** A batch whose header was overwritten looked like one that was never started, and so did a segment without its two first headers. The last
batch was also the only one without a parity.

**Fix.** The write of a batch ends with an end marker, the parity of its description, and the parity of its data. The next batch overwrites the marker before it
is acknowledged, with its header or, in a parallel write, with a marker that names its new segment. A start marks the end in a new segment, which its checkpoint names.

- One bad block of the last batch is restored, so it no longer matters whether it was torn or damaged.
- A log without its marker is reported as `LogEnd::torn`, whatever erased it.
- A log with its marker is complete, whatever is unreadable behind it.

**Cost.** One or two more blocks in each write of the log, three with a large description, and one more write for each segment. The next batch reuses their space. Each data block is
XORed once. Format 3 is extended; logs without markers are recognized by their sequence numbers, and read as before. A start takes one segment for each group.
If the store is too full for that, an empty log counts as torn until a checkpoint follows a batch.

**A bad data block and a bad end marker.** Recovery used the data parity only behind an intact marker. It now tries both locations that the parity can have, and the block's
checksum decides. This has no cost. `EndMarkerTest.BadDataBlockAndEndMarkerOfTheLastBatchAreRestored` fails without it.

**What remains, and why.** Two or more bad blocks in the last batch that share a parity, when the peer lacks only that batch or has the same damage, and no commit mark, marker, floor or host has outlived the power
cut. Two executions leave the same bytes on every disk: an ordinary power cut tore the batch on one target before it reached the other, or it was committed and then lost on both. Waiting in both would make
ordinary power cuts need `force`. A commit record that is written after the batch would double the latency of every flush, and would fail at two bad blocks too: itself and one of the batch.

**Tests.** `EndMarkerTest.*`, and `test_erased_last_header_loses_nothing_with_a_blank_peer` and `test_flipped_bit_in_the_last_header_loses_nothing_with_an_old_peer`.
`test_last_batch_with_two_bad_blocks_is_not_dropped` in `tests/known_bugs` shows the remainder. It writes random bytes, because zeros there are recognized since K450.

An exact floor, and a wait if both targets have dropped a batch, were measured with [K926](K926-recent-copies-of-both-stores.md).
