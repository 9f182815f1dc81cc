# K52: No disk opened after a rollback in a full store

Found by a review, and shown on real processes by the overrides tester, both models.

**Symptom.** With an incomplete map block, every open failed, and so did `check --repair`.

**Cause.** The recovery frees the empty extents whose stamps do not fit. A free needs an intact map block, and the
repair restores maps only after the recovery.

**Fix.** In a damaged map block, such a mapping becomes lost data.

**Cost.** Those extents were empty, and now fail reads until they are overwritten or zeroed.

**Tests.** `ReusedExtents.AnIncompleteMapDoesNotBlockTheRecoveryOfAFullStore` fails without the fix. The tester's script
waits for the host before its `check --repair --allow-degraded`, but the host's fence now waits for that command (K3).
Without that wait it passes.

## Journals overfill a small store

**Symptom.** With 8 hosts and full stores of 24 MiB, requests that only map and free extents grew the metadata to 7 MiB. The logs then waited for space, and no request was answered.

**Cause.** No write of a journal can be refused, and each ring grew to 2 MiB, whatever the store's size.

**Fix.** The primary's `Welcome` states the smaller store's capacity, and a host limits its ring to a sixteenth of its share. A store accepts that much beyond its quotas.
Reserving 2 MiB for each host instead would leave a small store no room for data.

**Cost.** Below about 45 MiB of store for each host, checkpoints are more frequent. A host's start takes one more round trip, and the protocol changes.
Rings that were written earlier, or before hosts were added, keep their blocks.

**Test.** `tests/cluster/test_full_store_journals.py`.
