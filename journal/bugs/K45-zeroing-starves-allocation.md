# K45: Zeroing starved the first writes to other disks

Found by the stress tester, a model.

**Symptom.** One `NO_HOLE` request of 1 GiB on each of 4,000 connections kept another disk's first write waiting for
over 100 s, and took 807 MiB.

**Cause.** Large zeroings were limited for each connection, so 256,000 tasks waited for extents, and each refill woke
them all.

**Fix.** The limits are for each disk, and first in, first out: 4 large zeroings, and 256 tasks that wait for an extent.

**A second cause.** The script's longest unrelated write still took 2.5 to 3.8 s, always at the start. A profile showed no zeroing: each
connection's first write visited all 4,000 handles of the disk several times, in one iteration of the host's loop. First writes of one iteration now share
their announcement, and a client's connections get their claims once. The longest write then took 0.29 s.

**Cost.** The large trims of a disk's connections queue behind each other.

**Tests.** `ZeroingFlood.*` counts the wake-ups, and fails without the fix. `FirstWriteBurst.SharesItsAnnouncements` counts the probes.
