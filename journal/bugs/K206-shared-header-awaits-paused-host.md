# K206: After an export of a shared disk, a read or a write still got a paused host fenced

Found by the clients tester, a model. It is [K144](K144-shared-read-awaits-paused-host.md) by two other triggers.

**Symptom.** A host with an idle client paused for 2.5 s. Another host's 17th read, or its first write since the export, got it fenced.

**Cause.** The host kept the header's lock after an open, and after the export's probe. Only one of the header's users released it.

**Fix.** Every use of a shared disk's header schedules its release.

**Cost.** No host caches such a header for a repair. If it is lost on both targets, the disk becomes `single-writer` and its clients stale.

**Test.** `test_write_after_an_export_does_not_wait_for_a_paused_host`. The tester's script passes with both triggers.
