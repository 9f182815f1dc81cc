# K1153: One trim zeroed a block twice, and erased a later write

- **Found by** a model tester.
- **Symptom.** During a trim, a read returned its zeros, and a write then completed. The trim erased that write.
- **Cause.** Above a parent, the trim committed the opaque flags without a pin, and freed the extents afterwards. And if a silent host had one of its map blocks, it zeroed its whole range again.
- **Fix.** The flags, their commit and the free share one exclusive pin. The flags use `replace_block`, because a second transaction could wait for journal space under that pin.
  The fallback gets only the extents that were not freed.
- **Cost.** The map block stays pinned for one more commit, if the head and an ancestor both map an extent.
- **Test.** `LayerIoTest.ATrimErasesNoWriteThatFollowsAReadOfItsZeros` and `LayerIoTest.ATrimDoesNotZeroItsFreedExtentsAgainForASilentHost`.
