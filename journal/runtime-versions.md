# Versions of the runtime directory

## Problem

A file cannot show that it is the newest one. A crash log that was overwritten with its earlier content hid a lost write ([K680](bugs/K680-older-crash-log.md)), and an outdated
registry admitted a stale client in another pair ([K916](bugs/K916-stale-client-in-another-pair.md)). The volume contradicts neither in time: the write was never sent, and the pair with the
client summary may be down.

## Options

The version must outlive the process, change with one store to memory, and be out of the reach of file tools. The options were compared by reasoning.

| Option | Finding |
|---|---|
| Ask every primary for its last sequence | It misses the writes that were never sent |
| Always wait for the summaries of all former pairs | After each restart, a pair that is down would stop the plain clients of the others |
| The file's change time | A store into a mapping changes it at any write fault, and the restore of a file system's snapshot keeps it |
| A file in another directory | The same tools restore it |
| Bytes beyond the file's end, in its last page | No copy has them, but a write-back zeroes them outside tmpfs |
| The kernel's keyring | A system call for each write |
| A `memfd` in systemd's descriptor store | Only under systemd |
| **System V shared memory** | Chosen |

## The rule

Each runtime directory has one segment, with the registry's revision and the crash log's id and checksum sums. A file of another version is not trusted.

A segment has no key, because any user could take a key first. It names its directory and that inode, and a host scans its user's segments. Nothing removes a segment with its
directory, and a machine has only 4,096, so the scan also removes those of deleted directories.

A host that uses one directory clears the registry's version in its other ones ([K1452](bugs/K1452-former-runtime-directory.md)).

A missing segment makes the attachments stale after a crash. Accepting the log instead would serve containers that get a new IPC namespace at each start, but would trust a log that nothing verifies.
A log of release 0.3.0 has no segment. A trailer, which that release ignores, tells the two apart, so the upgrade and the way back need no new format.
In a manual run, an attachment kept its unflushed write through six kills of its host, with each of the two releases following each.

## Cost

Two more stores for each published or freed entry, and 8 KiB for each pair. On a busy machine, a cached write took 11 to 24 µs of the host's processor time, against 11 to 19 µs before, so three runs of each showed no difference beyond their noise.
