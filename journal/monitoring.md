# Metrics and the log limit

## Counting requests

prometheus-cpp's counters are atomic doubles, and its histogram takes a mutex. A host's data path is
one thread, so it counts in plain integers instead: two clock reads and two small updates for each
request. A scrape copies them on the main loop, and the library only formats the text, on the HTTP
thread. `top` reads the same counters through the administration protocol.

Disks export sums, and only hosts export histograms: 2,400 disks with four histograms of 27 buckets
would be 260,000 series.

## The server

- cpp-httplib's default pool has a thread for each core, which 256 local hosts cannot afford.
  The accepting thread serves the scrape itself.
- It also sets `SO_REUSEPORT`, with which two nodes on one port would each answer some scrapes.
- A fixed default port would allow one node for each machine. The default follows the node's own
  port and loopback address, and a failure to listen is not fatal.

Two idle hosts of one cluster, with and without the server: 6,900 and 6,836 KiB of anonymous memory.
One scrape of 15 KB took 1.1 ms.

## The log limit

The key is the address of the statement's format string, so no call site needs to change and one
flood hides no other message. It replaces the NBD server's own limit. The simulator does not enable
it, because it reads the real clock.
