# K45: Zeroing starved the first writes to other disks

Found by the stress tester, a model.

**Symptom.** One `NO_HOLE` request of 1 GiB on each of 4,000 connections kept another disk's first write waiting for
over 100 s, and took 807 MiB.

**Cause.** Large zeroings were limited for each connection, so 256,000 tasks waited for extents, and each refill woke
them all.

**Fix.** The limits are for each disk, and first in, first out: 4 large zeroings, and 256 tasks that wait for an extent.

**What remains.** On a later commit the script's longest unrelated write took 3.8 s, in two runs, against its bound of 2 s. The cause is not traced.

**Cost.** The large trims of a disk's connections queue behind each other.

**Tests.** `ZeroingFlood.*` counts the wake-ups, and fails without the fix.
