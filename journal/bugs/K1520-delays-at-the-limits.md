# K1520: At the limits of connections and attachments, a neighbor waits over 100 ms (open)

- **Found by** `bench/measure_floods.py`, written by a model, after the fix of [K980](K980-unbounded-turns.md).
- **Symptom.** No load got a host fenced. With 8,160 connections, a neighbor's cached read waited up to 1.8 s, and its saved write up to 2.4 s. The machine had a load average of 100 to 200 and lost most of its processor time to its hypervisor,
  so these are upper bounds. But the host itself used 25 to 140 ms of processor time during one read, 710 ms with 4,080 clones, and 330 ms while 16 commands attached 16,000 disks.
- **Causes,** from profiles:
  - `OpenDiskTable::list_own_layers` visits all open disks at each close of a layered disk, and each commit of the registry writes all its records. Both are linear for each step.
  - Each attach command continues its 1,000 disks as their replies arrive, outside the scheduler.
  - Inferred, not measured: the kernel completes 20 ready sockets for each turn of a host, in their order of arrival, so a target's reply queues behind thousands of clients.
- **Not measured after the fix.** Seven of the 14 floods on 8,160 connections, which did not fit into the benchmark's time on that machine.
- **Test.** None but the benchmark, because it takes thousands of connections or disks.
