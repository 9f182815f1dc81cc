# K406: An idle application made a migrated VM stale

- **Found by** the clients tester, a model.
- **Symptom.** A supervisor held a lock on a VM's disk, and never read or wrote. The VM first wrote that disk after its destination had started. The migration completed, and the guest's disk failed for good.
- **Cause.** The destination counted the supervisor as a possible source. With two of those, any write makes it stale.
- **Fix.** A connection of `libfencevol` has its own kind of claim, and is no source. If only one other client remains, the destination takes it for its source. A write of an application still makes it stale,
  also of one that is older than the source.
- **What remains.** A reader of an unknown program may be a renamed QEMU or a daemon, and so the source. That is [K281](K281-destination-finds-the-previous-source.md).
- **Cost.** A fourth kind of claim. One more round trip at the open of a destination that finds no writer, and some more if it finds an application.
- **Test.** `test_idle_application_is_not_taken_for_a_source`.
