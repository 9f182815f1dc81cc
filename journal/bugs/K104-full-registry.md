# K104: One process's stale records filled the registry

- **Found by** the connectors tester, a model.
- **Symptom.** After four fences of a process with 4,096 open disks, the host refused every new client.
- **Cause.** A stale record lasts as long as its process, and all processes share one limit.
- **Fix.** A full registry replaces the stale records of the process that has most by one entry, which makes that process stale for every disk.
- **Cost.** That process can open no further disk.
- **Test.** `ClientRegistryTest.StaleRecordsOfOneProcessDoNotExcludeOthers`.
