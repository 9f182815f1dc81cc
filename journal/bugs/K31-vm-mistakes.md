# K31: A restored VM, a resumed source, or two guests behind one daemon overwrite saved data

**Fixed; see the last section.** It was long thought that no fix in the host is possible. Known by reasoning; the clients tester, a model, showed all three cases.

For each mistake there is a correct use that gives the host the same input. Each pair was run with QEMU 7.2, with the same options
and `-trace nbd_send_request`. The traces of a pair were equal in every command, flag, offset and length, and so were the payloads.

| Mistake | Correct use | Requests of both |
|---|---|---|
| A VM writes, is saved to file 1, runs on and writes, is saved to file 2, and exits. File 1 is restored | The same, but file 2 is restored | First process: write, flush, write, flush. Second: write |
| A migration completes. The source is resumed, writes and is stopped. The destination writes | The source is stopped and resumed, writes, and then migrates. The destination writes | Source: flush, write, flush. Destination: write |
| Two guests of one `qemu-storage-daemon` each write | One guest sends both writes | The daemon: write, write |

The last write must fail in the left column, and succeed in the middle one. An error or a wait in both would end every restore, every
migration of a guest that writes, and every guest behind a daemon. The difference lies in when a guest's memory was captured, or in who is connected to the
daemon. Only QEMU knows either: the file of a restore arrives through the monitor, after `-incoming defer`.

A resumed source whose last write has no flush after it does differ from a correct migration. A rule for that was not built. It would tell the lock master
of each change between flushed and unflushed, and any `fsync` of the guest would defeat it.

A fix needs the launcher to pass the disk's writer revision of the time of the capture, which is a new feature.
`tests/known_bugs/test_vm_mistakes.py` has an expected failure for each case.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed for tokens.** Through plain names, a restore, a storage daemon and a destination beside its resumed source are refused (`tests/cluster/test_second_starts.py`). A resumed source that writes and exits first stays open.

## Since [plain names neither migrate nor restore](../ownership.md)

**Fixed.** The host refuses both histories: a process with `-incoming` cannot open a plain name. The test is
`test_migration_to_a_plain_name_is_refused`, and `test_domain_with_a_plain_name_starts_but_does_not_migrate` under libvirt. It costs one restart of each VM with plain names that is to migrate.
