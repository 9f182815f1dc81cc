# K681: A stale plain client is admitted to a disk that has moved

Found by a model in the [review of recovery](../review-recovery.md).

**How it shows.** A plain client loses an unflushed write in one pair, and its disk then moves. The same process opens the disk in the destination, which breaks P7.

**Cause.** A host's registry of one pair consulted its other registries by name. That rule was made for a deleted disk's name, where nothing is lost by a miss,
and it had two gaps.

| Gap | Fix | Test |
|---|---|---|
| After the loss of the runtime directory, only the source's summary lists the process. The destination served before the host had read it | The header lists the disk's former pairs, and the open waits for their summaries | `test_stale_plain_client_is_refused_after_its_host_has_lost_the_registry`, which failed on real processes before the fix |
| A record that is still open did not count. It is open until the host learns of its fence in the source, and pair 0 has its own connections to the monitors | Every record of that name counts | `ClientRegistryTest.ClientThatIsOpenInTheSourceIsStaleInTheDestination`. This gap was found by reading, and not reproduced on real processes |

**Rejected.**

| Option | Reason |
|---|---|
| Every open waits for all former pairs of the host | One pair's outage would delay the disks of the others |
| Use `PlainHostRecord::has_stale_client` in place of the list | It names no pair, omits the copy tools, and `--trust-source` clears it |

**Cost.** 16 bytes of each header. Only a process that is older than the host's process waits, for a moved disk for which it has no record.
