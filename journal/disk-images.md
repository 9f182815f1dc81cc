# Import, export and rename

## Transport

| Option | Result |
|---|---|
| An NBD client on a host's Unix socket | Works only on a host, and `qemu-img` already does it. |
| Requests of the administration protocol | It has one request per connection and no open disk between requests, so a fence in the middle would lose written data unnoticed. |
| A session on a channel of the host's TLS port | Chosen. It holds a disk handle, ends with the epoch, and works wherever the key is. |

An export opens its disk as a reconnect does. As a counted open it would make the clients of a host
that is restarting stale.

500 MiB of random data in a sparse 100 GiB image, three runs, with both targets on one disk of the
shared machine at a load average above 40: import 191, 160 and 208 MiB/s; export 344, 402 and
382 MiB/s.

## No half-imported disk

A flag in the header would need a check in every open and listing. The import instead writes to a
disk named `incomplete-import-ID` and renames it after the flush, which needs only the rename that
operators get anyway. The cost is that a killed import leaves that disk to be deleted.

## Rename

A rename moves an entry between two hash buckets in one transaction. A scan of the catalog reads the
buckets one after another, so it could miss the entry, and `check` would then report the disk's
extents as leaked. Scans therefore share an advisory lock that a rename takes exclusively.
