# K1531: Short requests and zeroings were charged too little

- **Found by** a model's audit, which sent floods to a host whose targets were paused for 2 s.
- **Symptom.** With 163 MiB promised, the host took 242 MiB for one-byte writes to 200 clones, 265 for `NO_HOLE` on 500 disks, and 668 for trims of 300 clones.
- **Cause.** A request of one byte was charged 768 bytes, but pins a block. A zeroing was charged nothing for its 64 tasks, and a connection's only operation could have any size.
- **Fix.** `plan_operation` computes every charge. A transfer counts as at least a block, and a zeroing as 4 KiB for each task. Without memory, a zeroing is split as a write is.
- **Result.** The three floods take 121, 72 and 151 MiB.
- **Cost.** While the host's request buffers are taken, a zeroing can proceed one extent at a time.
- **Test.** `LimitsTest.ShortReadsAndTheExtentsOfZeroingsAreCharged`.
