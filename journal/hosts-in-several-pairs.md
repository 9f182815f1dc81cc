# A host in several pairs

A host had one membership, one volume and one client registry. With several pairs it needs one of each
for every pair, behind one socket, and a dead pair must not affect the others.

## Finding a disk's pair

No pair publishes its names yet, so a host searches all catalogs concurrently. With one pair there is no
search, and an open sends the same messages as before.

A call of a `DiskManager` cannot be cancelled, and waits through every outage. Each open of a healthy disk
would thus leave one lookup behind in a dead pair. Lookups therefore wait outside the manager, where they
can be cancelled: at most 256 run in a pair, and none starts while its metadata shard is unreachable.

We first thought that this bounded a flood. It did not: the server reads no input during an option, so it
notices a closed client only after 30 s, and such connections fill the limit of 8,192. Evicting the oldest
waiting handshake at that limit was not enough either. The cluster test failed after 2 s, when its one
process reached its own limit of 4,096, as a storage daemon with disks in two pairs would. Both limits now evict.

## Leaving and joining

| Option | Result |
|---|---|
| Suspend the heartbeats, and reuse the incarnation | Not built. The monitors assume that an incarnation that has left never joins again |
| A new member and incarnation for each membership, on one shared thread | Chosen. A pair cannot distinguish it from a clean restart, so the protocol is unchanged |

| Which pairs a new process joins | Result |
|---|---|
| Those with a file in the runtime directory | Wrong after a reboot: disks that the host had reserved would stay reserved |
| Those with a file in the data directory | Each first use would block the data thread for a sync |
| All, for 60 s | Chosen first, when the first open joined them all anyway. With name filters it made a start grow with hosts times pairs |
| Those whose view has its name, by a majority of the monitors | Chosen. 1,024 new hosts and 32 pairs start with 2,067 memberships instead of 32,768 |

If a clean stop waited for the connections of all pairs together, one dead pair would keep the host from
leaving any, and a kill would make every client stale. Each pair now leaves by itself. Searches also make a host
a member of pairs in which it has no client. The stop does not wait for such a pair if it is unreachable, at the
cost of a later fence there; 1 of the first 150 random seeds showed that fence.

## Unique names

One lock in pair 0 would be simplest, but a host can lose its epoch in pair 0 while its insertion in
pair 1 continues. The creator instead holds the lock of its own pair, and visits the others under theirs.

| Variant of `models/names.pml` | Result |
|---|---|
| As built | Verified, 44,771 states |
| Search without the other pairs' locks | Two disks with one name |
| Read the number of pairs before taking the lock | Two disks with one name, while a pair is added |
| Wait for every lock | Deadlock |

The second failure is why each creation waits for one heartbeat, also with one pair.

A name can also move between pairs, by a deletion and a creation. The rule that refuses a stale client for a new disk
of its old name looked at only one pair's registry, and a test showed a stale QEMU writing to the new disk. A
first open now consults the registries of all pairs.

## Memory

Shares are max-min fair, and follow usage every 100 ms. A share grows by at most 1/32 of the total at a time,
because halving a cache of 4 GiB at once would free 500,000 blocks on the data thread. A dead pair cannot give up
dirty blocks or request buffers. If both counted against the total, the other pairs would have only their
guaranteed 1/64, which is 256 KiB of NBD buffers. So one pair gets at most three quarters of the dirty limit,
and a dead pair's NBD buffers do not count.

## Cost

One host, with all nodes on four cores of a busy machine and the stores in memory. The first two columns alternated.

| | 0.2.0, three runs | One pair, three runs | Four pairs, one run |
|---|---|---|---|
| Host CPU per cached 4 KiB request (fio, depth 16), µs | 7.8, 6.9, 7.2 | 7.3, 7.1, 7.2 | 6.7 |
| Median open, ms | 1.0, 0.8, 1.3 | 1.0, 1.0, 1.5 | 2.5 |
| Median `disk create` of one disk, ms | 30, 28, 32 | 27, 38, 37 | 59 |
| `disk create` of 2,000 disks, ms | 514, 543, 751 | 650, 711, 738 | 1,244 |
