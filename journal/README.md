# Journal

Each entry records a problem, the options with their numbers, the choice, and the wrong guesses. Entries
are history; [the manual](../docs/README.md) describes the present. The design decisions come first, by subject.
The [detailed rules](#detailed-rules) and [older figures](#older-figures) follow, and [bugs](bugs/README.md) have their own index.

## Membership

- [consensus](consensus.md): Own consensus, against etcd or a Raft library
- [history-ids](history-ids.md): Telling histories apart after old monitor disks, a second format or a killed `force`
- [fault-model](fault-model.md): Histories that no design can tell apart
- [contradictions](contradictions.md): Statements of the manual that disagreed, and restored promises
- [known-issues-list](known-issues-list.md): One list of the open bugs, grouped by cause
- [monitor-generations](monitor-generations.md): Keeping a replaced monitor's or target's machine from acting again
- [operations](operations.md): Changing a running cluster: `min_copies`, drains, addresses, store growth
- [automation](automation.md): JSON output, safe retries and the usage listing
- [live-growth](live-growth.md): Growing the disk of a running domain
- [overrides](overrides.md): What `force` may discard: extent stamps, staged metadata, and whom to fence
- [pair-reset](pair-reset.md): Giving up a pair that has lost both stores
- [pairs](pairs.md): Monitors and commands for several pairs, holds across pairs, and wire versions
- [rolling-upgrades](rolling-upgrades.md): Who decides that every node is new enough, and a cheap second build
- [loaded-upgrades](loaded-upgrades.md): Upgrades from every release, with crashes throughout the conversion
- [key-rotation](key-rotation.md): Two keys in one file, and how a handshake names one
- [disk-move](disk-move.md): Moving a running disk between pairs: the commit point, the clients, fences and `force`
- [name-claims](name-claims.md): One name for one disk in all pairs: claims, searches and lists beside moves
- [cancelled-waits](cancelled-waits.md): Waits for locks and pairs that end with their callers
- [repair-of-lost-entries](repair-of-lost-entries.md): What the repair derives when both copies of a catalog entry are lost
- [adding-monitors](adding-monitors.md): Three monitors to five and back, and monitors at other addresses
- [spare-readiness](spare-readiness.md): What a spare proves before it replaces a target
- [lost-moves](lost-moves.md): Which nodes must report after a cold start with a blank target
- [runtime-versions](runtime-versions.md): How a host notices that its runtime files have older content
- [spares](spares.md): Who assigns a spare, and how the replaced target stays out
- [slow-targets](slow-targets.md): Excluding a target whose disk, link or reads are far worse than its peer's
- [overload-and-liveness](overload-and-liveness.md): One rule that extends every failure timeout of an overloaded node
- [saturation](saturation.md): Why saturated machines got running hosts fenced and targets excluded

## Replication and the store

- [replication-catch-up](replication-catch-up.md): One resync mechanism, driven by a cursor
- [false-exclusions](false-exclusions.md): Why overload and packet loss excluded running targets
- [replication-disk-proof](replication-disk-proof.md): Proving that a target's disk is current
- [exact-floor](exact-floor.md): Syncing a sole copy's position on the monitors, and cold starts
- [store-design](store-design.md): A log-structured store, against a write-ahead log with updates in place
- [store-checkpoints](store-checkpoints.md): Checkpoints and the index
- [store-compaction](store-compaction.md): Compaction: finding a victim's blocks, the policy, the pacing
- [store-generations](store-generations.md): A reused log, dead runs, summaries, and why the disk still throttles
- [compaction-requests](compaction-requests.md): Long dead runs against free segments, and the size of the young generation
- [shared-log](shared-log.md): One log write for all threads of a target
- [target-cache](target-cache.md): A block cache on the targets
- [store-faults](store-faults.md): Foreign devices, lost stores and bad blocks
- [log-end-decision](log-end-decision.md): Facts about the end of a log, and an exhaustively tested decision
- [store-zeros](store-zeros.md): No stored sector is zero, and a secret checksum key
- [store-last-copy](store-last-copy.md): When a store may be formatted or closed
- [space-limits](space-limits.md): Keeping every shard within one store
- [durable-quotas](durable-quotas.md): Quotas in the replicated log

## Locks

- [lock-masters](lock-masters.md): Where lock masters run, and what a lock record is
- [hot-blocks](hot-blocks.md): Hold time and direct mode for contended blocks
- [repeated-resets](repeated-resets.md): A lock holder that keeps reconnecting
- [attachments](attachments.md): Tokens as the identity of a VM, and the handover of a disk
- [host-recovery](host-recovery.md): The crash log, its drain under the old epoch, and guests under libvirt
- [needless-fences](needless-fences.md): Locks that leave with their disk, opens that skip readers, and slow clusters
- [application-locks](application-locks.md): Application locks, and how a client learns of their loss

## Disks and clients

- [metadata-journal](metadata-journal.md): The hosts' metadata journals and their replay
- [extent-allocation](extent-allocation.md): Reservations, the catalog and the online check
- [metadata-repair](metadata-repair.md): Lost metadata blocks, write intents and the online repair
- [metadata-contention](metadata-contention.md): Contention on the volume's metadata
- [metadata-writes](metadata-writes.md): What a first write costs in metadata, and when a write intent pays
- [snapshot-catalog](snapshot-catalog.md): Snapshots and clones in the catalog, and merging layers
- [request-dependencies](request-dependencies.md): Committing the metadata that a request or a merge relies on, whoever changed it
- [giving-up-copies](giving-up-copies.md): The evidence on which a merge or a move frees its source
- [returning-space](returning-space.md): Freeing trims and deleted templates, and the space that a copy may take
- [snapshot-streams](snapshot-streams.md): Streams of snapshots, atomic imports, and what a backup costs the fleet
- [disk-images](disk-images.md): Import, export and rename
- [stale-clients](stale-clients.md): Recognizing the clients that lost writes
- [client-guards](client-guards.md): A lost client registry, the disks of a stopped host, and commands against node states
- [single-writer](single-writer.md): The single-writer policy, and takeovers after outdated reads
- [second-starts](second-starts.md): Single-writer by default, and telling a second start from a migration
- [ownership](ownership.md): No guess grants a disk: plain migrations, flash devices, and the reason of a detach
- [relayed-qemu](relayed-qemu.md): Recognizing a QEMU behind an unknown proxy (removed)
- [plain-export-names](plain-export-names.md): Refusals in place of guesses, the wait for a connected writer, and lock tokens
- [lock-protection](lock-protection.md): Which writes a lock's release waits for, and what a lost lock refuses
- [token-resumption](token-resumption.md): Why a token resumes all of its disks or none
- [plain-write-through](plain-write-through.md): Why a plain write is committed before its reply, and how the cache stays tested
- [no-hole](no-hole.md): What write-zeroes with `NO_HOLE` reserves
- [nbd-memory](nbd-memory.md): Bounding the memory of NBD clients
- [host-data-path](host-data-path.md): A host's CPU time for each request, prefetch, and partial writes
- [host-memory](host-memory.md): A host's memory beyond its cache
- [hosts-in-several-pairs](hosts-in-several-pairs.md): Routing, memberships, unique names and memory on a host with several pairs
- [reconnect-backoff](reconnect-backoff.md): One exponential backoff, and a failover with 256 hosts

## Speed

- [baseline](baseline.md): The version that later ones are measured against
- [main-job](main-job.md): Alternating runs of the full job, from the first release on
- [time-table](time-table.md): Where a saved write's time goes on a drive, beside the limit
- [roofline](roofline.md): Where the fleet job's time goes, what each change gained, and each goal's bottleneck
- [slow-disk](slow-disk.md): The tail of a long run, and compaction while the disk is slow
- [fault-table](fault-table.md): Every fault at full load, and the comparison with Ceph
- [failover-stalls](failover-stalls.md): The stalls at the failure of a target or a host
- [isolation](isolation.md): The tail beside a disk that floods, during a resync, and under overload
- [bounded-turns](bounded-turns.md): A budget for each turn of a host's loop, and queues for each client
- [fair-scheduler](fair-scheduler.md): One rate for each disk, in place of the write-back's windows
- [fix-costs](fix-costs.md): What the fixes of release 0.4.0 cost the main job
- [fleet-variants](fleet-variants.md): What databases, bursts and large or misaligned requests cost, and what reduced it
- [worst-traffic](worst-traffic.md): The knee of each variant of the fleet, and the bytes of a shared block
- [needless-reads](needless-reads.md): Sequential reads that fetched twice, and misaligned streams that waited for each read
- [resync-under-load](resync-under-load.md): A resync beside a writer that is faster than the link
- [disk-limits](disk-limits.md): Where a disk's IOPS and bandwidth limits are enforced
- [silent-host](silent-host.md): What waits for a silent host, and `ENOSPC` in the failure scenarios
- [runtime-io](runtime-io.md): Streams and files on io_uring
- [polling](polling.md): Polling before sleeping
- [thread-placement](thread-placement.md): CPUs for data threads, hosts and the generator
- [target-data-path](target-data-path.md): A target's profile, inline I/O, more threads, and log writes in flight
- [cipher](cipher.md): A faster AES-GCM through an OpenSSL provider
- [compiler-optimization](compiler-optimization.md): Profile-guided and link-time optimization, which gain 4% or less
- [disk-overload](disk-overload.md): The fleet on a disk that cannot carry it: the queue, and the writes of a new store
- [commit-queue](commit-queue.md): A short queue for an overloaded drive with a low latency, and why 10 ms is missed
- [early-write-back](early-write-back.md): Starting a flush before it is requested
- [scale](scale.md): Operations outside the main job, large stores and many hosts
- [separate-machines](separate-machines.md): The fleet job over a slow network, and a false exclusion there
- [heartbeat-batches](heartbeat-batches.md): One connection for the heartbeats of all pairs, and fewer pings
- [scale-out](scale-out.md): The rate of 1 to 32 pairs on separate machines, and what limits it
- [equal-pairs](equal-pairs.md): Scaling on pairs with equal links, and 1,024 hosts on 32 pairs beside plain TCP
- [time-table-machines](time-table-machines.md): Where the time of the main job goes on separate machines, and its knees there
- [jittery-links](jittery-links.md): Why a host limits its rate only with a queue in flight

## Tools and packaging

- [libraries](libraries.md): Why protobuf, c-ares and libsmartcols are not used
- [libvirt-hook](libvirt-hook.md): Carrying a token through libvirt's migrations and saved images
- [local-cluster](local-cluster.md): Addresses and runtime directories of local clusters
- [monitoring](monitoring.md): Metrics and the log limit
- [openstack](openstack.md): The Cinder and Nova drivers: hot-plugs, and clones of volumes
- [openstack-outages](openstack-outages.md): Points of no return in the drivers, and a reimage that keeps snapshots
- [packaging](packaging.md): The package, and following the deployment guide

## Testing

- [simulated-overrides](simulated-overrides.md): Checking `force`, deletes and shrinks in random runs
- [simulator](simulator.md): The simulator and its checkers
- [strict-checkers](strict-checkers.md): An error needs its exact cause
- [random-operator](random-operator.md): All commands on several pairs, with faults at their steps, and which bugs that finds
- [benchmark-verifier](benchmark-verifier.md): How the load generator verifies every read
- [promise-check](promise-check.md): The independent check of the guarantees on real processes
- [guests](guests.md): Real guests, and what they found
- [host-hold](host-hold.md): A fence that lasts, tried under a real Pacemaker
- [safe-recipes](safe-recipes.md): The manual's recipes as tested code
- [fuzzing](fuzzing.md): Fuzzing behind the checksums
- [test-time](test-time.md): The cost of `make test`

## Model-labelled reviews

- [review](review.md): Faults found by reading the code against the guarantees and invariants
- [review-attachments](review-attachments.md): Races and faults against attachments, on local clusters
- [review-changed-tests](review-changed-tests.md): Whether the tests that the ownership rules have changed are as strict as before
- [review-space](review-space.md): A second reading of late fixes, and an audit of crash consistency
- [review-old-disks](review-old-disks.md): A second reading of the exact floor, cold starts, store faults and their tests
- [review-audit](review-audit.md): A second reading of the changes before the final audit
- [review-overrides](review-overrides.md): Overrides, quotas, metadata repair and client guards, where they meet
- [review-recovery](review-recovery.md): Aimed histories against the crash log, resumption, moves and spares
- [review-upgrade](review-upgrade.md): Interrupted upgrades from 0.2.0, power cuts and store replacements on real processes
- [review-membership](review-membership.md): Added and removed monitors, and old monitor disks against a retired pair
- [review-liveness](review-liveness.md): A second reading of empty grants, cancelled locks, the deferred join and retired pairs
- [audit-specifications](audit-specifications.md): The code against the documents of what it relies on
- [audit-manual](audit-manual.md): Paths to lost data in the defaults, limits and recipes
- [audit-structure](audit-structure.md): The layout, duplicates, dead code and the manual

## Detailed rules

The rules for rare cases, with their reasons, which the manual omits.

- [membership](rules/membership.md): Membership
- [replication](rules/replication.md): Replication
- [store](rules/store.md): The block store
- [locks](rules/locks.md): Locks and the host cache
- [runtime](rules/runtime.md): The runtime
- [disks](rules/disks.md): Disks and plain export names
- [clients](rules/clients.md): Stale clients, attachments and application locks
- [repair](rules/repair.md): Lost metadata
- [overrides](rules/overrides.md): Overrides
- [layers](rules/layers.md): Layers
- [pairs](rules/pairs.md): Several pairs
- [moves](rules/moves.md): Moving disks
- [generator](rules/generator.md): The load generator

## Older figures

- [main-job](figures/main-job.md): The main job, its variants and its limits
- [ceph](figures/ceph.md): The comparison with Ceph RBD
- [contention](figures/contention.md): Hot blocks, metadata and application locks
- [machines](figures/machines.md): Separate machines
- [scale](figures/scale.md): Transfers, commands, memory and many hosts
- [snapshots](figures/snapshots.md): Snapshots
- [faults](figures/faults.md): Stalls at faults, and overload
- [handovers](figures/handovers.md): Handovers and crashes of a host
- [moves](figures/moves.md): Moving disks
- [checks](figures/checks.md): Runs of the simulator and the fault suite
