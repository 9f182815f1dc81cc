# K636: One damaged block makes each restart repeat the checksum conversion

Found by a model that tested the operator's tools.

**How it shows.** A block is corrupt on both targets at the upgrade from 3321fdc. After a later restart on slow disks, `check --timeout=5s` fails because the shard is still converting.

**Cause.** It is a cost of the fix of [K601](K601-unconverted-checksums-differ.md). Only the first extent with a failed block is persistent, and neither the other failed blocks nor `is_scan_complete`.

**Open; no fix was tried.** Storing that state changes the checkpoint format. Undoing K601 would bring back its false report of a difference, which is worse than the wait.

**Test.** `StoreVersion1.CorruptBlockDoesNotRepeatTheConversionAtARestart`, an expected failure.
