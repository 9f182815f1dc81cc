# K1521: Thousands of connections or attachments exceed a host's sizing (open)

- **Found by** `bench/measure_floods.py`, written by a model. The stress tester had seen it once with 8,192 connections.
- **Symptom.** With a cache of 128 MiB, 259 MiB are promised. The peak was 280 to 340 MiB with 8,160 busy connections, and 430 MiB with 16,000 attachments. The deletion of 100 thin disks of 1 TiB added about 100 MiB.
  With 55b5f8d6 [the peaks](../fix-costs.md#floods) were 284 to 369 MiB, and 454 MiB.
- **Cause.** Not traced. The state of a connection or an open disk is charged to no budget, and 8,160 connections added about 14 KiB each.
- **Test.** None but the benchmark.
