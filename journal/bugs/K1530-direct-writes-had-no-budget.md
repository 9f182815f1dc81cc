# K1530: Direct writes copied their data without a budget

- **Found by** a model's audit of the buffers.
- **Symptom.** Without space credit, all 64 writes of 1 MiB in a test were copied and sent at once, with a dirty limit of 8 MiB. Zeroings of 100 clones took a host to 536 MiB, and take it to 128 with this fix and that of K1531.
- **Cause.** A write that turned direct released its dirty budget, and then copied its data. NBD's buffers bound ordinary writes, but not the zeros that a zeroing writes over inherited blocks.
- **Fix.** A direct write keeps its dirty budget until its reply.
- **Cost.** `dirty_bytes` includes the direct writes in flight.
- **Test.** `Resources.WritesWithoutCreditAreBoundedByTheDirtyLimit`.
