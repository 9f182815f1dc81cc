# Bounding the memory of NBD clients

## Problem

A request may carry 32 MiB, and a host may use only 128 MiB besides its cache. Four clients that
send a large read and never read the reply would use all of it. They must also not block the others.

## Options

| Option | Result |
|---|---|
| A buffer for each whole request, bounded per connection | 32 MiB for each stalled connection; no useful host bound. Not built. |
| The same, with a host-wide pool and a FIFO of waiters | Bounded, but stalled clients hold the pool and everyone waits. It needs an eviction timeout, which would disconnect a paused VM. Not built. |
| **Split requests into operations, and guarantee each connection a little memory** | Chosen. |

A connection can always use 32 KiB, and operations shrink to 16 KiB when the host's 32 MiB are
taken. A connection that is refused memory therefore holds some itself, and retries when it releases
that. There is no wait queue and no eviction. The worst case is 32 MiB plus 32 KiB per connection,
plus the stream's own buffers.

The price is paid by clients without structured replies. Their reply cannot be interleaved, so a read
of several operations runs one operation at a time with the connection to itself, and an error after
the header can only be reported by a disconnect.

## Measurements

The server alone, on a DiskHandle that completes at once with one `memcpy`; fio 3.33 over the Unix
socket; three alternating runs of 1.5 s on the 32-core development machine, with other load on it.

| 4 MiB requests, depth 4 | MiB/s | Page faults per run |
|---|---|---|
| Writes, operations of 1 MiB | 2,654 to 3,437 | 1,500 |
| Writes, operations of 256 KiB | 2,596 to 3,445 | 1,100 |
| Reads, 1 MiB, output bounded only by the connection's 8 MiB | 877 to 925 | 240,000 to 251,000 |
| Reads, 1 MiB, no read starts above 1 MiB of unsent output | 1,613 to 1,881 | 1,400 |
| The same with 256 KiB | 1,627 to 1,816 | 1,000 |

The first guess for the slow reads was the operation size, and 256 KiB changed nothing (918 to
1,141 MiB/s against 1,007 to 1,276 in that series). The cause was the queue: cached reads complete
at once, so 8 MiB of replies piled up, more than the stream's buffer pool keeps, and every reply was
written to freshly mapped pages. The output bound doubled the rate by itself. Operations stay at
1 MiB, which is one extent and so one lock request.

| 4 KiB requests, 4 connections, depth 16 | Requests per second | User time per request | System time |
|---|---|---|---|
| Reads | 326,000 to 368,000 | 0.28 to 0.45 us | 2.3 to 2.7 us |
| Writes | 178,000 to 216,000 | 0.35 to 0.49 us | 4.2 to 5.0 us |

Each payload is copied once between the socket's buffer and a pooled buffer. Avoiding that copy would
need a DiskHandle call that may not keep its buffer. All user time together is about a tenth of the
cost of a request, so it was not built.

## A client that does not read while it sends

A proxy with blocking sends deadlocked with the bound on unsent output (K971). Only the last option was built.

| Option | Assessment |
|---|---|
| Buffer more input while the output stalls | The proxy then sends more, up to all writes that its client has in flight. Any bound only moves the deadlock |
| Always let writes pass reads that wait | It reorders the requests of every client, and cached reads that wait lose their path without a copy |
| **Let them pass once the output has not drained for 10 ms** | A deferred read takes 256 bytes, and a write's reply 16. A client that reads its replies keeps its order |

The replies of reads can hold all memory of the connection. The requests that pass them therefore have an allowance on top of what the
reads hold: 512 requests, or 20 once the host's reserve is taken. Their writes then run in parts of 16 KiB or one block, one at a time.

A simple reply has no chunks, so the replies of those writes are held until the read has ended. If it fails after its header they are never
sent, because the client would take them for data.
