# K780: A destination that has not yet run cannot migrate again

Found with QEMU 11.1 by a tester, a model. It is open for plain names.

**Symptom.** A VM with qcow2 is paused during a migration with `late-block-activate`. Its next migration fails with `EIO`; `cont` still works.

**Cause.** The destination read the qcow2 header at its start, and reads it again only when it is activated. QEMU 11.1 flushes the inactive node at the next
migration. The host fails a flush after outdated reads, because that is what keeps a stale VM from migrating.

**Why it stays.** A stale VM that read the same blocks sends the same requests, and must be refused. An attachment needs no such inference.

**Tests.** QEMU 11.1 is not packaged for Debian 12, so the tests send that flush through the monitor: `test_attached_destination_flushes_before_its_activation`, and
`tests/known_bugs/test_inactive_destinations.py`.
