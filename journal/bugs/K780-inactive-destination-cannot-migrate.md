# K780: A destination that has not yet run cannot migrate again

Found with QEMU 11.1 by a tester, a model.

**Symptom.** A VM with qcow2 is paused during a migration with `late-block-activate`. Its next migration fails with `EIO`; `cont` still works.

**Cause.** The destination read the qcow2 header at its start, and reads it again only when it is activated. QEMU 11.1 flushes the inactive node at the next
migration. The host fails a flush after outdated reads, because that is what keeps a stale VM from migrating.

**Why it stays.** A stale VM that read the same blocks sends the same requests, and must be refused. An attachment needs no such inference.

The host sees the same requests in these two executions, and the last one must succeed in the first and fail in the second:

| Requests | A correct migration | A VM that was started twice |
|---|---|---|
| B reads the qcow2 header and the L1 table | B is a destination | B's guest runs, and reads a range without an L2 table. QEMU returns zeros without a request |
| A writes, with a new L1 entry, flushes and exits | A is the source | A writes that range |
| B flushes | B migrates on, with A's memory | B migrates, with memory that holds the zeros |

Three fixes were considered, and none was built:

| Option | Why it is unsafe, or no fix |
|---|---|
| Parse qcow2, and ignore outdated reads of its metadata | The second execution has no other reads |
| Let the flush succeed, and refuse the next destination | That host sees the same requests in both, and its source is gone by then |
| Exempt a process that was started with `-incoming` | A destination keeps that option after it has run, and so does a restored VM |

The bug costs a failed migration of a paused VM and no data, whereas a wrong exemption lets an outdated guest overwrite saved data.

**Tests.** QEMU 11.1 is not packaged for Debian 12, so the tests send that flush through the monitor: `test_attached_destination_flushes_before_its_activation`, and
`tests/known_bugs/test_inactive_destinations.py`.

## Since [plain names neither migrate nor restore](../ownership.md)

**Fixed.** The host refuses both histories: a process with `-incoming` cannot open a plain name. The test is
`test_migration_to_a_plain_name_is_refused`, and `test_destination_flushes_before_its_activation` with a token. It costs one restart of each VM with plain names that is to migrate.
