# K106: `check` took gigabytes on a large volume or with large thin disks

Found by the core tester and an earlier tester (K51), both models.

**Symptom.** `check` of an empty volume of 1 PiB took 1.2 GB on a host and stalled it for over a second. With 24,000
empty disks of 8 TiB it took 1.5 GB and stalled it for 4 s.

**Cause.** In one loop iteration, the scan allocated 9 KiB for each group of the volume, and later a list of every map
block of every disk.

**Fix.** A group gets its state only if its bitmap was ever written or one of its extents is seen. The map blocks are
enumerated as they are read, and the scan ends when its caller has gone.

**Cost.** None. The duration still grows with the sum of the disks' sizes.

**Tests.** `LargeVolume.*`. The two tests of memory fail without the fix, with 313 and 142 MiB.
