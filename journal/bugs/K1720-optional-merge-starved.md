# K1720: A template's merge never ended beside a writer on slow drives

- **Found by** a model tester of the fix of [K1620](K1620-template-deletion-fences-a-paused-host.md), which caused it.
- **Symptom.** With a delay of 1.1 s on both drives, the merge was refused 34 times in 67 s, and each attempt stalled the clone's writer for 1 to 2 s.
- **Cause.** The master refuses an optional request after 1 s, even if the holder is live and commits. The merge then released its map pins, so the writer dirtied the extents again.
- **Fix.** An attempt whose refusal was slow has started the recalls. It keeps its pins, and repeats its optional requests for up to 5 s. A silent holder's recall stays pending, so later attempts are refused at once, and do not wait.
- **Rejected.** Normal requests after several slow refusals: they could fence a host again. A master that tests the holder's silence: a holder that waits for its commit sends nothing.
- **Cost.** Beside a silent host that holds only data locks, one attempt takes 5 s instead of 1, and the clone's other clients wait for it. A holder that needs over 5 s for each commit still defers the merge, until its drives recover or it stops writing.
- **Test.** `test_merge_ends_beside_a_writer_on_slow_drives`.
