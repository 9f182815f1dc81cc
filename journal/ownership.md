# Who may write a disk

## Problem

Model testers lost saved writes through libvirt with no fault, or with one ordinary fault (K931 to K936), and through plain names (K31, K419). Each
loss had one form: the host or the hook inferred what a process was from its requests, and granted it a disk. The rule since then is that **a guess
about a process may refuse or slow a request, but never grants a disk**.

## A detach states its reason

Release 0.3.0 handed a disk over at a successor's first write, and at any detach of the owner, and took any clean detach for a save.

| Option | Result |
|---|---|
| Hand over at the first write, unless the owner has written since the successor first read | The source also writes during a correct migration. Nothing tells the host when the memory was copied |
| Run `handover` from a hook of the destination | libvirt calls none between the last page and `cont` |
| React to libvirt's lifecycle events, or read its status XML | Events can be missed, and that file is private |
| A write counter in the saved image, instead of a restore point | No hook runs before a save |
| The source's hook passes the reason at `release`, and a successor's write waits | Chosen. libvirt 9.0 has the reason only in the domain's log |

`models/attachments.pml` has a source that continues after its memory was copied, and a successor that resumes. It holds in 13.9 million states, and
fails with each of the three former rules, and without the test in a successor's reads.

- A waiting write does not test for a lost owner. That test fences a silent host, and would end a VM whose source's host is only restarting.
- The wait polls the header every 5 ms, because nobody announces the end of a shared disk's source.
- The entry of a shared migration precedes its claim, so another attach could remove it as dead. That once only lost a test, but would now let the
  successor write. The attach therefore confirms its entry after the claim.
- No stored format changes. A host of release 0.3.0 cannot decode the new request, and the command then sends the old one, which does what both reasons
  need. The new hook thus works before the host's restart, with the former risks.

| Cost, on a machine with a load of 100 on 32 cores | Before | After |
|---|---|---|
| Wait of the first write after a libvirt migration, until `virsh` exits; 8 migrations | Not measured; a handover took 3 to 4 ms on an idle machine | 0.39 to 0.51 s |
| A successor's cached read of 4 KiB; medians of three alternating runs | 0.05 to 0.09 ms | 0.23 to 0.28 ms |
| `fencevol handover` and the first write, likewise | 27 to 32 ms | 27 to 29 ms |

Thirty-five migrations each had one fault, at a hook or near the switchover: a kill of `virsh`, of either libvirtd or of either host, or a clean restart
of a host. No saved write was lost, and two copies never wrote. In 32 one copy continued. In the other 3 the source's libvirtd died between the
switchover and its `release`, and the destination became stale. Its restart logs another reason. Trusting the earlier line would be a guess, because
libvirt writes it before it kills QEMU.

An upgrade was run once with two libvirt daemons: the new hook on two, one and no hosts of release 0.3.0, and back to those. Domains with tokens
migrated, and were saved and restored, in each of the first three states. Those with plain names, or that had migrated from them, continued.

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
