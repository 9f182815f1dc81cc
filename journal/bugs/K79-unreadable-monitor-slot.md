# K79: A monitor takes an unreadable slot as torn

Found by the power tester, a model.

**How it showed.** A read error of 0.5 s at a start undid the last decision, such as a hold. With errors in both
slots the monitor called its disk empty, and never read it again.

**Cause.** The slots were written alternately, so only one had the newest state, and `read_slot` gave one answer
for torn, corrupt and unreadable.

**Fix.** A state is written to one slot and then to the other before it counts, so either slot suffices. That also
covers a flipped bit, which no retry could tell from a torn write. If an I/O error hides both slots, one slot of an
older format, or a slot of the floors, the disk counts as lost, and the reads repeat until they succeed or the
others have supplied the state. Waiting inside `load` would have been simpler, but a bad sector would then keep a
monitor down for good. A recovery writes both slots of the floors.

K84 has a form here: one sync does not make the readable data of a failed write durable. A start that trusts its
marker now writes the same bytes again. The test counts those writes; I did not reproduce that loss in
`monitor.state`.

**Cost.** Two synced writes in place of one for each view, vote and term. With 350 ms for each write of the monitors, a failover takes 3.5 to 4.3 s. At first the leader took
two such writes for one stall and resigned, which made it 7.4 s; its limit now applies to each write (`MemberTest.LeaderWhoseDiskCompletesEachWriteInTimeStays`). The floors, which are on the data path,
still take one. The format version is 4, which 3321fdc refuses.

**Test.** `StateFileTest.*` and `UnreadableDiskTest.MonitorsRepeatTheReadsOfTheirStart`.
`TornWriteLeavesThePreviousState` damaged a slot after its write had completed, and so asserted the bug; it now
tears each of the two writes of a save.
