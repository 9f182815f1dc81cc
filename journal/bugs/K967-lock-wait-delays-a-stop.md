# K967: A wait for a lock delayed a clean stop by 60 s

- **Found by** a model reviewer, and reproduced by a model tester.
- **Symptom.** A command timed out behind another host's move. Its host's next clean stop took 60 s, with all VMs disconnected, and ended in a fence.
- **Cause.** A wait for an advisory lock had no cancellation, and its request kept the host in the pair.
- **Fix.** `MetadataStore::acquire_lock()` withdraws the request once the caller has gone or the host stops. Every wait for a maintenance, creation, departure or recovery lock uses it. See [the rule](../cancelled-waits.md).
- **Cost.** One timer for each such lock. No request of a client takes one, except the first after a rollback.
- **Tests.** `LongMerge.WaitingCommandsDoNotDelayACleanStop` and `WaitEndsWithItsCaller`.
- **Open.** By reading, the waits for open, layer, scan and claim locks still take no cancellation. That has no test.
