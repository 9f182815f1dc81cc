# K833: Concurrent `disk create` commands time out (open)

- **Found by** the run with 1,024 hosts, in which 64 commands created their disks in one pair first. A model tester suspected the serial insertion.
- **Cause.** No fault is involved. A command holds the creation lock of all its buckets, and inserts one disk at a time. Each waits for its header's lock and block, and for the admission of that block's space.
  64 commands of 20 disks took 3.4 s in network namespaces, which is 2.6 ms for each disk. That run's slow pair took 2.5 s for a command, so the 49th had waited 120 s.
- **Failed attempt.** Locking and reading the pages and headers of 32 disks concurrently, before their insertion, left 2.7 round trips for each disk in the simulator. By reading, the host releases those locks after a short idle time, before the insertion reaches them.
  The admission cannot be requested in advance, because it lasts only while the header is pinned, and pinning headers before the slot pool would break the lock order (I11).
- **Test.** `BulkCreation.TakesLessThanOneRoundTripForEachDisk` is the expected failure.
