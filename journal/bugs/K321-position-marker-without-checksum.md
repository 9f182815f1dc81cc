# K321: A flipped bit in a position marker made a current disk an old copy

- **Found by** a model, as a lead. A unit test reproduced it.
- **Symptom.** After a restart, the only in-sync target waited for `force`, because its log ended before the marker's position. A lowered position could instead have vouched for an old disk.
- **Cause.** The position and the generation had no checksum.
- **Fix.** Each slot has a CRC32C. A damaged marker counts as absent, as after a reboot.
- **Cost.** One checksum of 24 bytes for each update. The checksums follow the slots, and zero means none, so the markers of earlier releases stay valid.
- **Test.** `LogEndFault.DamagedMarkersOfTheOnlyCopy` fails without the fix.
