# K601: After an upgrade, `check` said that equal replicas differ

Found by a model that tested the operator's tools, at commit a0af5dc.

**How it showed.** One sector was unreadable on both targets for the first 16 s after the upgrade from 3321fdc. All data then read correctly, but `check` said
`the replicas of shard 2 differ` until a `scrub`, which repaired nothing.

**Cause.** The conversion gave up an unreadable block after 10 attempts, and a corrupt one at once, and the shard counted as converted. A later read converted only the primary's checksum, which the digest covers.

**Fix.** The converter keeps the failed blocks, and `first_unconverted_extent` stays at the first, so a restart finds them again. Each comparison makes both targets read them again.
`ReplicaDigest::is_converted` is false meanwhile: equal digests still count as equal, and others as not compared.

The first version reported that state as `converting`. Its test passed, but `check` waits up to an hour for a conversion, and the damage may be permanent. So it is `unavailable`, which has five attempts.
A periodic retry was rejected, because each read of a bad sector can stall a disk.

**Cost.** One more field in a message between the targets. While a block stays damaged, each start of its target repeats the conversion from that extent on, and a real difference
of that shard makes `check` fail as `were not compared`.

**Test.** `test_check_converts_blocks_that_were_misread_at_the_upgrade`, with and without a restart. Without the fix both say `differ`.
