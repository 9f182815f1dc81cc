# K143: Another client's unlock failed the write of a slow client

Found by the final tester, a model, in the fix of K124. Commit 3321fdc did not have it.

**How it showed.** A client that sent 320 KiB/s got `EIO` when another process released an unrelated lock.

**Cause.** The release's timeout measured progress in whole operations of 1 MiB.

**Fix.** It counts the bytes that have not arrived.

**Cost.** A client that keeps sending delays a release for as long as its request takes.

**Test.** `test_slow_write_succeeds_while_a_release_waits_for_it`.
