# K249: Compaction retried a damaged segment without a delay

- **Found by** a model, while it tested [K241](K241-mismatches-counted-by-segment.md).
- **Symptom.** In a unit test with a full store and failing reads, compaction read two segments 18,000 times in 20 s.
- **Cause.** A segment's failures were cleared when its dead runs were queued as a destination, although it kept its damaged blocks.
- **Fix.** They are cleared only when the segment is freed. It has no cost.
- **Test.** `CompactionReadError.EveryUnreadableSegmentIsDeferred`.
