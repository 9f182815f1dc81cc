# K22: `scrub` ignored the store's own structures

Found by the operator tester, a model.

**Symptom.** With a damaged checkpoint stream on one target, `scrub`, `check` and a drain succeeded. The manual's replacement recipe then erased the only
store that could still be opened.

**Cause.** Only a start reads checkpoint pages, roots and batch headers.

**Fix.** Each scrub pass first runs the sweep until the stream begins after its old end, and waits for that checkpoint. The index in memory is the source, so
this repairs what a verification could only have reported, and afterwards no earlier batch is needed. The superblocks are not covered: each start writes them,
the target watches them every second, and `force` restores them without a loss.

**Cost.** A scrub writes one or two sweeps for each group, about 8 bytes for each block and sweep.

**Test.** `StoreScrub.RestartAfterAScrubNeedsNoEarlierStructure` erases every structure of the only copy, scrubs, and restarts. It fails without the fix.
