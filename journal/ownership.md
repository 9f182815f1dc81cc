# Who may write a disk

## Problem

Model testers lost saved writes through libvirt with no fault, or with one ordinary fault (K931 to K936), and through plain names (K31, K419). Each
loss had one form: the host or the hook inferred what a process was from its requests, and granted it a disk. The rule since then is that **a guess
about a process may refuse or slow a request, but never grants a disk**.

## Plain names neither migrate nor restore

| Option | Result |
|---|---|
| Infer the source from the open clients, and the device from the first reads, as release 0.3.0 did | Every correction left a pair of histories with equal requests, of which one must fail ([K31](bugs/K31-vm-mistakes.md), [K419](bugs/K419-stale-reader-migrates.md), [K780](bugs/K780-inactive-destination-cannot-migrate.md)). Some layouts migrated, and then could not write |
| Keep only `attach --from plain` | It cannot name its source. An unwritten disk never got an owner, so a second start displaced the VM. A host is upgraded in place, so no upgrade needs it |
| Refuse each new plain open of a process with `-incoming` | Chosen. The migration fails before the source stops |

The refusal precedes the open, because an open makes the clients of a stopped host stale. QEMU keeps `-incoming` after its migration, so a client that
the registry knows still reconnects.

Three remnants serve VMs that have migrated under release 0.3.0, and a return to that release:

- `WriterRecord::has_displaced_source` still protects a plain destination that has not written. Treating it as a booted VM was the first idea, but
  that makes it stale if its source wrote during the migration.
- A successor of a plain source gets its handover when it resumes, if no plain VM or writer has the disk.
- Each open sets `PlainHostRecord::has_stale_client`. Release 0.3.0 would otherwise trust a record that nobody maintains.

It costs one restart of each VM with plain names that is to migrate. A plain open no longer reads or updates the header for that record.

## No flash device

| Option | Result |
|---|---|
| Keep the connection across a restart, or set `reconnect-delay` | It hides a restart, but not a stale attachment or a full store. libvirt 9.0 cannot set the delay |
| Let `resume-guests` reconnect the device | The device does not pause the guest, so the writes are lost before anything can react |
| The hook refuses it | Chosen |
