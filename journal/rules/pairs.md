# Several pairs

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

## While a pair is unavailable

If both targets of a pair are down, or it waits after a power cut, requests for its disks wait. The disks of
the other pairs still open and serve.

| Operation | Meanwhile |
|---|---|
| Create, import or rename a disk | Works, unless the unavailable pair's [name filter](#names) matches the name or is incomplete |
| `host fence`, also with `--hold` | Succeeds once the leases of the host and of that pair's targets are over. The pair then accepts nothing more from the host, and records the fence when it returns |
| The same while a pair waits after a power cut of the monitors | Fails, and names that pair. The others still fence the host |

Pair 0 decides each hold first, so that two hosts that fence each other cannot win one pair each. No hold changes while pair 0
waits after a power cut.

## Hosts

| Subject | Behavior |
|---|---|
| Membership | A host joins a pair when it first uses it, and leaves after 60 s without an open disk or a request. It always stays in one pair, chosen by a hash of its name. A new host process joins pair 0, and each pair that has known its name |
| Opens and commands | The host searches only the pairs whose [name filter](#names) may have the name, which counts as a use. `NBD_OPT_LIST` waits for every pair. An NBD client waits without limit; a command fails after 10 s and names the pair |
| Fencing | Each pair fences a silent host by itself. That makes only the clients of its own disks stale |
| Clean stop | The host leaves each pair separately. It waits for an unreachable pair only if it has a client there; otherwise that pair fences it later. If you kill a host that waits, the clients of the other pairs still resume |
| Memory | `host.cache_size`, `host.dirty_limit`, `host.max_locks` and the NBD buffers apply to the whole host. Every 100 ms they are divided by demand. Each pair can use 1/64, even beyond the total |
| Memory of an unreachable pair | It keeps its dirty data, so no pair gets more than three quarters of `host.dirty_limit`. The buffers of its waiting NBD requests count in addition to the total |
| Connection limits | At a limit, a new connection replaces the oldest handshake that waits for a pair |

## Design

Each pair is a complete cluster: no view, epoch, lease, lock or transaction spans pairs. A monitor process
runs one monitor instance and one thread for each pair. The view of pair 0 lists the other pairs.

| | Pair 0 | Pair N |
|---|---|---|
| Id in stores and messages | `cluster_id` | A hash of `cluster_id` and N |
| Files of a monitor or host | In `data_directory` and `runtime_directory` | In their subdirectories `pair-N` |
| Channels on a node's port | 0 to 255 | From 256 × N |

A cluster of a release without pairs is therefore pair 0, with its data in place.

### Names

Each pair's view has a *name filter*: the 32-bit hashes of its disk names. The monitors answer lookups from it while the pair's targets are down.
A filter matches every name while it is incomplete: after an upgrade, a cold start, an override or a repair, until a host has rebuilt it from the
catalog. It also does so in a pair with more than 65,536 names. `status --json` shows it as `name_filter`.

A host that creates or renames a disk takes the name's creation lock in the disk's pair, and commits the hash there. It then asks a majority of
the monitors which other pairs may have the name, and searches those under their creation locks. Of two
concurrent creators, at least one therefore finds the other's disk. To avoid a deadlock, a host waits only for the
locks of pairs with a higher index; otherwise it releases its lock and tries again. `models/names.pml` and `models/name_filter.pml` check this.

### Heartbeats and pings

A host has one connection for heartbeats to each monitor, which all its pairs share. Their heartbeats leave in one batch,
and one thread of the monitor distributes them. Each pair still grants its own [lease](membership.md#leases).

A host pings each shard's primary five times a second. In a pair that has known 128 hosts or more, an idle session of a data shard divides
that rate by the number of hosts / 64, and by at most 10. A session that waits for its primary, or owes it a release, uses the full rate.
If only the hosts lose a primary, the idle ones therefore report it up to 1.8 s later.

With 128 hosts or more, a host's connection attempts to a silent node also slow down after the first 16, by the number of hosts / 64. After a long cut,
one of 1,024 hosts can therefore need 1.6 s to reconnect.
