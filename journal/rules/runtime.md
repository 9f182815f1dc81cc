# The runtime

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

Protocol code reaches the clock, the network and disks only through the interfaces in `src/runtime/`.
This page describes their production implementation.

## Event loop

Each loop is one thread with one io_uring. An iteration has these phases:

| Phase | Work | Bound |
|---|---|---|
| 1 | One `io_uring_enter` submits and waits | |
| 2 | Completions: multishot receives, disk requests | 128 buffers of 16 KiB; streams take turns when they run out. Replication links have another 128 |
| 3 | Callbacks posted by other threads, then expired timers | |
| 4 | Zero-delay timers, the batching point | Each once, and chains of depth 4 |
| 5 | If there are both new disk requests and output: submit the disk requests | |
| 6 | Each stream with output encrypts it and calls `send` once. From the ninth TLS send of at most 8 KiB on, two io_uring worker threads send instead. | 256 KiB of TLS data for each stream |

An iteration without work runs one slice of background work: compaction, a checkpoint, or the copy of a log batch to the cache.

A loop with replication links collects every ready completion once it has 64, because recent kernels post
only those of 20 requests in a call. Its other streams join a queue when they find no buffer, and the first
64 of that queue receive 16 KiB in each iteration. A burst from hundreds of hosts therefore delays the
links and the disk by one iteration, and no host waits for another's whole backlog.

A stream holds buffers only while it has unconsumed input or unsent output. A loop keeps at most
7 MiB of released buffers. A TLS connection also has OpenSSL's two record buffers. Once the Unix
socket streams hold 4 MiB of unconsumed input, they use single receives of 16 KiB (1 KiB from 8 MiB
on), so that a throttled client's requests stay in the kernel.

## CPUs

A saved write passes through a target's data threads four times, and waits whenever another task has their CPU. On a machine that runs
other work, give them CPUs of their own:

```
fencevol --config FILE target target-0 --data-cpus 0-2 --cpus 3-7
```

| Option | Threads |
|---|---|
| `--data-cpus LIST` | Each data thread takes one of these. A thread for which none is left uses `--cpus` |
| `--cpus LIST`, also of a host or monitor | All other threads, and io_uring's workers. By default the inherited affinity, less `--data-cpus` |

Keep all other processes off `--data-cpus`, for example with systemd's `AllowedCPUs`: a data thread cannot leave a CPU that is busy.
Data threads poll only if the target has more CPUs than data threads.

`cluster up` passes these options if the cluster has at least 32 hosts and the data threads need at most half of the command's CPUs.
`--cpu-placement on` or `off`, or the variable `FENCEVOL_CPU_PLACEMENT`, overrides the number of hosts; use `off` when large clusters share a machine.
`cluster start` and `restart` keep the choice of the last `up`.

## Connections between nodes

| Step | Bytes |
|---|---|
| Connector | `FVL1`, and the channel as a little-endian uint32 |
| Acceptor | `A`, or `N` if nothing listens on that channel, which the connector reports as refused |
| Both | TLS 1.3 with `TLS_AES_128_GCM_SHA256`, X25519, and the cluster key as an external pre-shared key |

The channel selects the service, and so the thread, within the node. The key's identity is the node's
`address` and the channel, so the handshake fails if a connection reaches another node or service. The
`address` must therefore have the same spelling in every copy of the configuration; the acceptor also
answers to its `listen_address`. A connector with two keys appends an id of the first, which is a truncated HMAC-SHA-256 under that key.
Without an id, the acceptor uses its own first key. The `N` reply, like a TCP reset, is not authenticated. Traffic keys
are updated after 2^23 records. On x86-64 with AVX2, OpenSSL takes its AES-GCM from intel-ipsec-mb.

An accepted connection has 10 s for the preamble and 10 s for the handshake. At most 1,024 wait at
each step, for all channels together; a further one closes the oldest. While busy threads have 32 of those still to close,
it is closed itself, unless it is the only one of its channel. A wrong key is an error for the connector, and at most one
log line a second for the acceptor.

Other nodes' names are resolved on separate threads. A connection uses the last known addresses, and
starts a new lookup if they are older than 1 s. A failed lookup keeps the known addresses, so a dead resolver
delays only the first connection to a name. A connection tries the addresses in turn, and one that has
failed or timed out becomes the last.

A node resolves its own name once, at its start, and binds the first address that its machine has. It binds a
loopback address only if there is no other, and then logs a warning: Debian's installer maps the machine's
name to `127.0.1.1` in `/etc/hosts`. Remove that line, or set `listen_address`.

## Files

Files use direct I/O where the file system supports it, always in aligned multiples of 4 KiB, so
sectors of 512 bytes and of 4 KiB both work. Align a partition to its device's physical sectors:
otherwise a write that a power loss tears can damage the neighbouring block. The format of a store refuses a misaligned
device, or a file on one.

A process holds an exclusive `flock` on each file that it has open, on its data directory and on its
runtime directory. It also opens a block device with `O_EXCL`, which fails if the device is mounted.
The `flock` outlives a killed process until its last write has completed, and a successor waits up to
3 s for it. It waits as long for a TCP port or an NBD socket that is still in use.

On tmpfs, the loop's own thread copies requests of up to 256 KiB. Other requests can need kernel worker threads, which count against `RLIMIT_NPROC` and systemd's
`TasksMax`. A request that the kernel refuses for lack of a thread, or with `EAGAIN`, is logged and
submitted again every millisecond.
