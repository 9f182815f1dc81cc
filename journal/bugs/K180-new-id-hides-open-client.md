# K180: A client read another disk's data after a repair gave its disk a new id

A lead of an earlier review, shown on real processes by a developer, both models.

**Symptom.** The header and the catalog page of an open disk were damaged on both targets. `check --repair` returned the disk as `recovered-ID`,
`disk delete` accepted it, and a new disk took its slot. The old client then read the new disk's data.

**Cause.** Map blocks belong to the slot, but the open lock and the staleness of clients to the id, and the repair chose a new one.
A cached catalog page used to hide this often; since [K56](K56-listing-fences-paused-host.md) no host keeps one.

**Fix.** If a header is damaged, `check --repair` asks every active host for its open disks. Such a disk keeps its id, also without a mapping.

**Cost.** One more request to each host in such a repair.

**Test.** `test_open_disk_stays_open_after_the_loss_of_its_header_and_catalog_page`.
