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
