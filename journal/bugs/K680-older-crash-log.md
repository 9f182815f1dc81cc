# K680: An older content of the crash log overwrites saved data, or hides a lost write

Found by a model in the [review of recovery](../review-recovery.md).

**Old chunks under a current head.** The primary's last sequence was compared only with the head. A chunk that was overwritten in place with its
earlier content passed every test: its tag and its checksums were valid. The drain then wrote a block that had long been committed and superseded,
under a lock that the host still held, and the attachment resumed.

**Fix.** The head has the sum of the published entries' checksums. It is stored before and after each change of a serial, in two fields, so that a kill
between any two stores leaves the chunks equal to one of them. That adds two stores to one cache line for each publication and each release; the cost was not measured.
`test_damaged_or_outdated_log_is_not_drained[old_chunks]` failed before the fix.

**The whole log of one earlier instant.** It equals the log of a host that was killed at that instant. The primary contradicts it only on a shard for
which it has an entry, and only if a later write was sent.

**Fix.** The sums are also in System V shared memory, and the drain compares them; see [the design](../runtime-versions.md), which has the cost.
`test_older_content_of_the_whole_log_hides_no_lost_write` failed before the fix.
