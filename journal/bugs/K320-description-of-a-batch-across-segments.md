# K320: The parity did not restore a last batch that spans segments

- **Found by** a model, as a lead. A unit test reproduced it.
- **Symptom.** One bad block, the description of the last batch, dropped that batch as torn if its end marker or its parity lay in a continuation segment.
  Only a batch that is larger than a segment has one, so this mainly concerns stores that were formatted with less than 512 MiB.
- **Cause.** Recovery looked for the marker and the parity only in the batch's first segment, because only the description names the others.
- **Fix.** The copy of the header gives the marker's offset within a segment. Recovery reads that block of every segment, and follows a parity across a segment's end.
- **Cost.** One read for each segment of the store, at a start that finds such a batch without its description.
- **Test.** `EndMarkerTest.ErasedDescriptionOfABatchThatSpansSegmentsIsRestored` fails without the fix.
