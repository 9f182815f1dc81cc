# Journal

Each entry records a problem, the options with their numbers, the choice, and the wrong guesses. Entries
are history; [docs/](../docs/) describes the present.

## Membership

- [consensus](consensus.md): Own consensus, against etcd or a Raft library
- [monitor-generations](monitor-generations.md): Keeping a replaced monitor's or target's machine from acting again
- [operations](operations.md): Changing a running cluster: `min_copies`, drains, addresses, store growth
- [overrides](overrides.md): What `force` may discard: extent stamps, staged metadata, and whom to fence

## Replication and the store

- [replication-catch-up](replication-catch-up.md): One resync mechanism, driven by a cursor
- [false-exclusions](false-exclusions.md): Why overload and packet loss excluded running targets
- [replication-disk-proof](replication-disk-proof.md): Proving that a target's disk is current
- [exact-floor](exact-floor.md): Syncing a sole copy's position on the monitors, and cold starts
- [store-design](store-design.md): A log-structured store, against a write-ahead log with updates in place
- [store-checkpoints](store-checkpoints.md): Checkpoints and the index
- [store-compaction](store-compaction.md): Compaction: finding a victim's blocks, the policy, the pacing
- [store-generations](store-generations.md): A reused log, dead runs, summaries, and why the disk still throttles
- [shared-log](shared-log.md): One log write for all threads of a target
- [target-cache](target-cache.md): A block cache on the targets
- [store-faults](store-faults.md): Foreign devices, lost stores and bad blocks
- [space-limits](space-limits.md): Keeping every shard within one store
- [durable-quotas](durable-quotas.md): Quotas in the replicated log

## Locks

- [lock-masters](lock-masters.md): Where lock masters run, and what a lock record is
- [hot-blocks](hot-blocks.md): Hold time and direct mode for contended blocks
- [repeated-resets](repeated-resets.md): A lock holder that keeps reconnecting
- [application-locks](application-locks.md): Application locks, and how a client learns of their loss

## Disks and clients

- [metadata-journal](metadata-journal.md): The hosts' metadata journals and their replay
- [extent-allocation](extent-allocation.md): Reservations, the catalog and the online check
- [metadata-repair](metadata-repair.md): Lost metadata blocks, write intents and the online repair
- [metadata-contention](metadata-contention.md): Contention on the volume's metadata
- [disk-images](disk-images.md): Import, export and rename
- [stale-clients](stale-clients.md): Recognizing the clients that lost writes
- [client-guards](client-guards.md): A lost client registry, the disks of a stopped host, and commands against node states
- [single-writer](single-writer.md): The single-writer policy, and takeovers after outdated reads
- [second-starts](second-starts.md): Single-writer by default, and telling a second start from a migration
- [no-hole](no-hole.md): What write-zeroes with `NO_HOLE` reserves
- [nbd-memory](nbd-memory.md): Bounding the memory of NBD clients
- [host-memory](host-memory.md): A host's memory beyond its cache

## Speed

- [baseline](baseline.md): The version that later ones are measured against
- [main-job](main-job.md): The full job on the first release, and after the safety changes
- [roofline](roofline.md): Where the fleet job's time goes, and what each change gained
- [slow-disk](slow-disk.md): The tail of a long run, and compaction while the disk is slow
- [failover-stalls](failover-stalls.md): The stalls at the failure of a target or a host
- [isolation](isolation.md): The tail beside a disk that floods, during a resync, and under overload
- [silent-host](silent-host.md): What waits for a silent host, and `ENOSPC` in the failure scenarios
- [runtime-io](runtime-io.md): Streams and files on io_uring
- [polling](polling.md): Polling before sleeping
- [early-write-back](early-write-back.md): Starting a flush before it is requested
- [scale](scale.md): Operations outside the main job, large stores and many hosts
- [separate-machines](separate-machines.md): The fleet job over a slow network, and a false exclusion there

## Tools and packaging

- [local-cluster](local-cluster.md): Addresses and runtime directories of local clusters
- [monitoring](monitoring.md): Metrics and the log limit
- [packaging](packaging.md): The package, and following the deployment guide

## Testing

- [simulated-overrides](simulated-overrides.md): Checking `force`, deletes and shrinks in random runs
- [simulator](simulator.md): The simulator and its checkers
- [benchmark-verifier](benchmark-verifier.md): How the load generator verifies every read
- [promise-check](promise-check.md): The independent check of the guarantees on real processes
- [guests](guests.md): Real guests, and what they found
- [host-hold](host-hold.md): A fence that lasts, tried under a real Pacemaker
- [safe-recipes](safe-recipes.md): The manual's recipes as tested code
- [fuzzing](fuzzing.md): Fuzzing behind the checksums
- [test-time](test-time.md): The cost of `make test`

## Bugs and model-labelled reviews

- [bugs-membership](bugs-membership.md): Bugs in leases, fencing and failover decisions
- [bugs-replication](bugs-replication.md): Bugs in resync, repair and hand-over
- [bugs-shard](bugs-shard.md): Bugs in the shard server
- [bugs-store](bugs-store.md): Bugs in the store
- [bugs-runtime](bugs-runtime.md): Bugs in streams and files
- [review](review.md): Faults found by reading the code against the guarantees and invariants
- [review-space](review-space.md): A second reading of late fixes, and an audit of crash consistency
- [review-old-disks](review-old-disks.md): A second reading of the exact floor, cold starts, store faults and their tests
- [review-audit](review-audit.md): A second reading of the changes before the final audit
- [review-overrides](review-overrides.md): Overrides, quotas, metadata repair and client guards, where they meet
- [audit-specifications](audit-specifications.md): The code against the documents of what it relies on
- [audit-manual](audit-manual.md): Paths to lost data in the defaults, limits and recipes
- [audit-structure](audit-structure.md): The layout, duplicates, dead code and the manual
