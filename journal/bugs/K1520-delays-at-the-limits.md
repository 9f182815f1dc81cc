# K1520: At the limits of connections and attachments, a neighbor waits over 100 ms (open)

- **Found by** `bench/measure_floods.py`, written by a model, after the fix of [K980](K980-unbounded-turns.md).
- **Symptom.** No load got a host fenced. With 8,160 connections, a neighbor's cached read waited up to 1.8 s, and its saved write up to 2.4 s. The machine had a load average of 100 to 200 and lost most of its processor time to its hypervisor,
  so these are upper bounds. But the host itself used 25 to 140 ms of processor time during one read, 710 ms with 4,080 clones, and 330 ms while 16 commands attached 16,000 disks.
- **Causes,** from profiles:
  - `OpenDiskTable::list_own_layers` visits all open disks at each close of a layered disk, and each commit of the registry writes all its records. Both are linear for each step.
  - Each attach command continues its 1,000 disks as their replies arrive, outside the scheduler.
  - Inferred, not measured: the kernel completes 20 ready sockets for each turn of a host, in their order of arrival, so a target's reply queues behind thousands of clients.
- **On a quiet machine,** in one run of 5fccb99a, all 14 floods on 40 connections delayed the neighbor by at most 44 ms. On 8,160, reads of 32 layers delayed it by 690 ms, and reads of clones by 303 ms, with up to 295 MiB.
  A client of the third flood then exited before its report, for an unknown reason, while the host still served. So the other floods and the commands did not run there.
  With 55b5f8d6 [all of them ran](../fix-costs.md#floods). The longest wait was 37 ms on 40 connections, 1.1 s on 8,160, and 125 ms during the attachments.
- **Test.** None but the benchmark, because it takes thousands of connections or disks.
