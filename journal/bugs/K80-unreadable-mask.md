# K80: An unreadable mask block discarded restored data

Found by the metadata tester, a model.

**Symptom.** One write made 16 restored ranges give `EIO` for good. `--zero-lost` then reported them as zeroed, but they
kept their content.

**Cause.** The write stored the empty substitute, as in K6. `--zero-lost` only cleared the flags, and assumed that a
lost block of a mapped extent holds zeros.

**Fix.** The write fails while the block is unavailable. `--zero-lost` zeroes the lost blocks of mapped extents. That
could undo a write whose data is committed but not yet recorded in the mask, so such a write finds the flag cleared
without its bits, and writes again.

**Cost.** None.

**Tests.** `OverwriteMaskTest.AWriteKeepsTheOverwritesOfAnUnavailableMask` and
`ARangeThatIsReportedAsZeroedReadsAsZeros` fail without the fix. `ZeroingTheLostDataUndoesNoConcurrentWrite` covers the
race. The tester's script passes.
