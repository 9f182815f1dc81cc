# K520: A torn last batch of commit 3321fdc kept the store closed

Found by a tester and fixed by a fixer; both are models. A regression of the fix of [K450](K450-zeros-at-both-log-ends.md).

**How it showed.** A power cut left the header of each target's last batch without its data, and the nodes started with the new program.
Both reported `no torn write explains its zeros`, and all I/O waited for `force`, in 5 of 5 runs.

**Cause.** The reader expected the previous batch's data parity where the torn batch's first data block belongs. A log without end markers has no such parity, so zeros there are ordinary.

**Fix.** That rule applies only to a log with end markers, as the other rules of K450 already did. Commits a6518d9 and 3321fdc wrote none.
Commit 7a814bc wrote them, and no parity behind a batch without data, which bit 61 of the sequence number tells. No cost.

**Test.** `test_torn_last_batches_of_commit_3321fdc_need_no_operator` fails without the fix.
