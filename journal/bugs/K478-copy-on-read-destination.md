# K478: A migrated VM with a copy-on-read filter could not write

- **Found by** the clients tester, a model.
- **Symptom.** The migration completed, and the destination's first write failed with `EIO`. No data was lost.
- **Cause.** The filter asks for the block status of the first sector before QEMU's geometry probe. That set a read barrier, which the source then passed.
- **Fix.** This block status is exempt exactly where the read of the same bytes already is. No cost.
- **Test.** `tests/cluster/test_block_graphs.py`.
