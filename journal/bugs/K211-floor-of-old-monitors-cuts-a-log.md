# K211: The floor of old monitors let a start cut the only in-sync log

Found by the second core tester, a model.

**Symptom.** After a power cut, the monitors had old disks, and the end of the only in-sync target's log was unreadable for 3 s. Saved writes reverted without `force`.

**Cause.** The opener took the floor of a view that the cold start had not confirmed for exact, so the start ignored the unreadable blocks, and its checkpoint made the cut permanent.

**Fix.** While the view is unconfirmed, no position excuses damage that can hide a batch. The store stays closed and is read again.

**Cost.** After a reboot of most monitors, two or more lasting bad blocks in the last batches of the only in-sync target need `force`. One bad block needs no position since [K23](K23-damaged-last-batch.md).

**Test.** `test_floor_of_old_monitors_does_not_cut_a_misread_log`.
