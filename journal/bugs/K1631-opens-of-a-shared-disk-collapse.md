# K1631: On saturated processors, opens of one shared disk collapse (open)

- **Found by** a model tester's recorded histories with 64 hosts on 32 cores, in two runs.
- **Symptom.** 25 to 37 clients a second opened one shared disk by its plain name, beside a fleet that saturated the machine. About one open a second completed, after up to 84 s, and that disk fell from 2,000 requests a second
  to under 110. The other disks kept 100,000 to 200,000. In one run, three of 16 clean stops failed behind those opens. With the fleet at 50,000 requests a second, each open took at most 0.5 s.
- **Probable cause,** only read. Each plain open locks and commits the disk's header, in `Catalog::record_open`. That wait does not end with its client, so abandoned opens stay in the queue.
- **Not attempted.** The wait should end with its connection, and the queued opens of one host should share one update.
- **No test,** because it needs 64 hosts on saturated processors.
