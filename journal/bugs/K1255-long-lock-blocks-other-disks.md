# K1255: A move or merge blocked the commands of other disks

- **Found by** a model reviewer.

| Symptom | Cause | Fix |
|---|---|---|
| `snapshot create A@s B@s` blocked A until B's move had ended | It held A's lock while it waited for B's | After 1 s it releases all locks, and waits for B's alone |
| `snapshot delete` for several disks blocked each until the slowest merge had ended | The collection released its locks together | It releases each when that disk is done, and waits for a lock only while it holds none |
| After a host's restart, ever more hosts scanned the catalog every second | A taken lock made the cleanup unfinished | The first host that skips a disk becomes responsible for it, tries its lock once a second, and scans only when that is free |

- **Cost.** A command for several disks can delay the others by 1 s for each lock that it finds taken.
- **Tests.** `LongMerge.CommandsForSeveralDisksDoNotBlockTheOtherDisk` and `RestartOfAnotherHostCausesOneScanOfEachPair`.
