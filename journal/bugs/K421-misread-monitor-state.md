# K421: A monitor that misread its state never read it again

Found by the core tester, a model. It is [K79](K79-unreadable-monitor-slot.md) with wrong bytes in place of an error.

**How it showed.** After a power cut, the reads of two monitors returned a flipped bit for 2 s. All I/O still waited 30 s later, with `its disk is empty, and no majority of the monitors has an intact disk`.

**Cause.** Two slots with a wrong checksum count as an empty disk, and only an I/O error started the repeated reads.

**Fix.** The reads repeat whenever the disk counts as lost. That also covers misread floors, which make the disk look older than its marker. They end when the monitor
discards an abandoned state, which they would otherwise bring back.

**Cost.** A waiting monitor with an empty, old or foreign disk reads its slots every 200 ms.

**Test.** `UnreadableDiskTest.MonitorsRepeatReadsThatReturnedWrongBytes` fails without the fix.
