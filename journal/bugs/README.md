# Bugs

Each entry has a symptom, its cause, and the fix with its cost. [Known issues](../../docs/known-issues.md) lists the open ones.

## By area

- [membership](membership.md): Bugs in leases, fencing and failover decisions
- [replication](replication.md): Bugs in resync, repair and hand-over
- [shard](shard.md): Bugs in the shard server
- [store](store.md): Bugs in the store
- [runtime](runtime.md): Bugs in streams and files

## By id

- [K0](K0-disk-id-in-repair-tests.md): The repair tests assumed that their disk has id 1
- [K1](K1-linear-checksum.md): A torn batch passed as written, and showed another disk's data
- [K2](K2-repair-takes-older-version.md): A repair takes an older version, or a deleted disk's block, from the peer
- [K3](K3-read-errors-during-a-fence.md): Read errors during a fence overwrote intact metadata
- [K4](K4-compaction-read-errors.md): Compaction copied the zeros of a failed read
- [K5](K5-resync-gives-up-unreadable-block.md): A resync stores an unreadable block as beyond repair
- [K6](K6-substitute-over-an-intact-bitmap.md): A host stored a substitute over an intact bitmap
- [K7](K7-replay-skips-a-repaired-block.md): A replay skipped a block that the peer then repaired
- [K8](K8-repair-frees-reserved-extents.md): A repair freed reserved extents
- [K9](K9-repair-with-an-outdated-view.md): A repair gave up data without `--allow-degraded`
- [K10](K10-zeroing-without-effect.md): Trim and write-zeroes succeeded without effect
- [K11](K11-batch-read-twice.md): A host aborted if its batch was unreadable once
- [K12](K12-late-writes-under-a-lock.md): Writes of a command under `fencevol lock` landed after the next grant
- [K13](K13-bracketed-names.md): `disk delete '[vm-1]'` deleted `vm-1`
- [K14](K14-late-disk-changes.md): A `disk delete` or shrink that had timed out took effect later
- [K15](K15-changing-sources.md): `disk import` and `disk export` missed a change of their source
- [K16](K16-outdated-reads.md): A takeover ignored some outdated reads
- [K17](K17-client-state-by-connection.md): State of a client was kept by connection
- [K18](K18-flash-after-migration.md): After a live migration, a UEFI variable store dropped all changes
- [K19](K19-salvage-reports-no-loss.md): `force` reported no loss after a salvage that dropped saved writes
- [K20](K20-newest-target.md): `status` names the stale target to force
- [K21](K21-full-resync-erases-joiner.md): A full resync erases the joiner first
- [K22](K22-scrub-misses-structures.md): `scrub` ignored the store's own structures
- [K23](K23-damaged-last-batch.md): A damaged last batch was silently dropped as torn
- [K24](K24-repeated-recovery.md): A lost superblock repeated an old rollback's recovery
- [K25](K25-restart-undoes-repair.md): A restart undid a repair
- [K26](K26-disks-put-back.md): Putting the monitors' current disks back overwrites them, or is refused
- [K27](K27-target-by-name.md): `force` and `target drain` select their target by position
- [K28](K28-forgotten-hold.md): Forced monitors forget a hold
- [K29](K29-format-and-lost-monitors.md): `format` accepts a node of a live cluster, and is the only remedy for lost monitors
- [K30](K30-forking-proxy.md): Behind a forking proxy, a flush succeeded after writes were lost
- [K31](K31-vm-mistakes.md): A restored VM, a resumed source, or two guests behind one daemon overwrite saved data
- [K32](K32-clock-set-back.md): Safety after old monitor disks depends on the wall clock
- [K33](K33-cost-of-one-lost-block.md): One lost stamp or map block cost up to 1 GiB of intact data
- [K33](K33-torn-block-of-a-forced-copy.md): A forced copy of a running target fails a block that was only torn
- [K34](K34-flush-on-deleted-store.md): Flushes succeeded briefly on a deleted store
- [K34](K34-unchecked-medium.md): A format trusted a medium that it had not checked
- [K34](K34-unstamped-extents.md): Data of release 0.1.0 can show another disk's bytes
- [K35](K35-connections-without-a-lease.md): A long quorum loss exhausted the targets' descriptors
- [K36](K36-readers-pass-without-bound.md): A first write to a busy shared disk never returned
- [K37](K37-unbounded-read-ahead.md): One client's read-aheads took gigabytes on a target
- [K38](K38-quadratic-lock-queue.md): Deep queues on one hot block caused endless failovers
- [K39](K39-quadratic-application-locks.md): One client's waiting application locks stalled the volume
- [K40](K40-large-messages.md): A message above 32 MiB aborted its sender
- [K40](K40-reclaim-of-many-locks.md): A reclaim of a million application locks aborted the host
- [K41](K41-metrics-port.md): A caller of the metrics port could take gigabytes
- [K41](K41-pending-handshakes.md): The limit of pending handshakes applied to each channel
- [K42](K42-stalled-reads.md): A stalled disk caused no failover while clients only read
- [K43](K43-hand-over-livelock.md): A small joiner and one dead host stop a shard for good
- [K44](K44-long-round-trips.md): Within the documented round trip, elections and failovers never finish
- [K45](K45-starved-writers.md): Flushes starved the write-back, and a flood starved a large write
- [K45](K45-zeroing-starves-allocation.md): Zeroing starved the first writes to other disks
- [K46](K46-failing-writes-in-turn.md): On a full store, overlapping writes failed 300 ms apart
- [K47](K47-isolated-host.md): A host that reached no target counted as ready
- [K48](K48-failing-standard-streams.md): Commands aborted when their terminal closed or their output was full
- [K49](K49-lock-timeouts.md): Lock requests outlasted their timeouts
- [K50](K50-slow-stop.md): A slow metrics client or a blocked log made a stop take 70 s
- [K980](K980-unbounded-turns.md): Pipelined trims, block status or a burst of opens got a host fenced
- [K981](K981-quadratic-lock-waiters.md): A host with 8,000 attachments was fenced again and again after a restart
- [K1241](K1241-linear-lock-searches.md): Chosen ranges made each search of the lock master linear
- [K51](K51-bursts-of-opens-and-lists.md): Bursts of opens or export lists stalled a host
- [K52](K52-recovery-in-a-full-store.md): No disk opened after a rollback in a full store
- [K53](K53-short-cut-fences-host.md): A cut of one second fenced a host after its link was back
- [K54](K54-outage-of-all-hosts.md): An outage of all hosts' links fenced some of them afterwards
- [K55](K55-packet-loss.md): Packet loss and repeated resets fenced a host; long bursts of loss still do
- [K56](K56-listing-fences-paused-host.md): `disk list` during a host's pause got it fenced
- [K57](K57-dead-host-during-resync.md): A dead host was not fenced while a resync ran
- [K58](K58-resync-stalls-and-restarts.md): A resync stalls saved writes on a busy link, and starts again when it is interrupted
- [K59](K59-broken-target-is-not-excluded.md): A stopped or very slow target is never excluded
- [K60](K60-fail-back-to-target-that-cannot-connect.md): If only one target can connect to the other, fail-backs stall writes again and again
- [K61](K61-short-fence-timeout.md): A fence_timeout below 200 ms fenced healthy hosts
- [K62](K62-changed-address.md): A target whose name got a new address never rejoined
- [K63](K63-dead-host-delays-direct-mode.md): A dead host delayed direct-mode requests
- [K63](K63-dead-target-wins-arbitration.md): A target that has just died wins the arbitration
- [K64](K64-isolated-monitor.md): `wait` succeeds with an isolated monitor
- [K65](K65-full-store-refusals.md): A full store refused unaligned trims, growths and repairs
- [K66](K66-needlessly-stale-clients.md): A healthy VM became stale at a clean restart
- [K67](K67-removed-host.md): After a host was removed, every lossless `force` fails all VMs
- [K68](K68-import-of-zeros.md): An import of a mostly empty device failed with a false timeout
- [K69](K69-alerts.md): Alerts were missing or permanent
- [K70](K70-enospc-with-free-space.md): `ENOSPC` in a reserved range, and after small trims
- [K71](K71-partial-last-block.md): A disk's last, partial block could not be restored, or written by QEMU
- [K72](K72-tenant-data-as-signature.md): A tenant's data passed for a foreign signature
- [K73](K73-unreadable-store.md): A store that bad sectors make unusable was never replaced
- [K74](K74-stale-client-lock.md): A stale client was granted a lock, and the fence agent crashed on a byte order mark
- [K75](K75-contradictions.md): The documents contradict each other, and a disk name can hold U+061C
- [K76](K76-weakened-tests.md): Tests and checkers were weakened after failures
- [K77](K77-log-cut-at-start.md): A start cut a log that it could not read
- [K78](K78-recovery-zeroes-unreadable-disks.md): Read errors during the recovery after a rollback zeroed every disk
- [K79](K79-unreadable-monitor-slot.md): A monitor takes an unreadable slot as torn
- [K80](K80-unreadable-header-and-summary.md): A host took an unreadable header or client summary for an answer
- [K80](K80-unreadable-mask.md): An unreadable mask block discarded restored data
- [K81](K81-read-fails-while-commit-mark-lags.md): A read fails although the in-sync peer has the block
- [K82](K82-map-lost-again.md): A repair freed the evidence of a map that it had not restored
- [K82](K82-repair-on-the-host.md): The host's half of a repair rebuilt whatever it could not read
- [K83](K83-second-replay.md): A second fence replayed an old journal over repaired metadata
- [K84](K84-failed-write-in-cache.md): A failed write passed as durable after a restart
- [K85](K85-truncated-store-feeds-resync.md): A truncated store feeds a resync, which destroys the peer's intact data
- [K86](K86-override-without-a-replay.md): An override missed a lost replay, and a damaged journal
- [K87](K87-repeated-shard-epoch.md): A shard epoch is used twice
- [K88](K88-repeated-host-epoch.md): A host starts an epoch that it has ended
- [K89](K89-unknown-host.md): A host that joined after the backup is never replayed
- [K90](K90-logged-settings.md): Old monitor disks undo an operator's change
- [K91](K91-client-of-lost-epoch.md): A suspended client resumes after a rollback that lost its saved writes
- [K92](K92-former-monitor-disk.md): One monitor with a disk from before a restore overwrites the current ones
- [K93](K93-abandoned-clean-stop.md): A clean stop was abandoned after 60 s, whatever its progress
- [K94](K94-grow-as-root.md): `target grow` as root was refused
- [K94](K94-monitor-override.md): The upgrade from 0.1.0 repeats an old monitor override
- [K95](K95-interrupted-send.md): At a lock loss, libfencevol mixed two threads' requests
- [K96](K96-migration-of-a-second-start.md): A live migration erased the protection against a second start
- [K97](K97-blocked-command-line.md): One client's memory management blocked the host's event loop
- [K98](K98-immediate-reopen.md): A process that reopened a disk at once became stale
- [K99](K99-lock-outlives-process.md): A forked child kept a dead holder's lock
- [K100](K100-qcow2-magic.md): A read of a sector with the qcow2 magic erased outdated reads
- [K101](K101-joiner-below-floor.md): A joiner is proposed below the floor, so a redundant pair does not fail over
- [K102](K102-send-window-leak.md): A host leaked 20 bytes for each saved write
- [K103](K103-lock-at-a-clean-stop.md): At a clean stop, a lock passed on before the holder's other connection had finished
- [K104](K104-full-registry.md): One process's stale records filled the registry
- [K105](K105-repeated-write.md): After a clean restart, QEMU repeated an applied write over newer data
- [K106](K106-memory-of-check.md): `check` took gigabytes on a large volume or with large thin disks
- [K107](K107-repair-erases-stamps.md): A repair erased the data shard's stamps
- [K108](K108-read-errors-repeat-a-recovery.md): Read errors repeated an old rollback's recovery
- [K109](K109-truncated-store-ends-drain.md): A truncated store ended its peer's drain and destroyed the peer's data
- [K110](K110-most-hosts-cut-off.md): If most hosts lost their links to the targets, the others waited without bound
- [K111](K111-smaller-store-never-rejoins.md): A target with the smaller store never rejoins
- [K112](K112-fail-back-waits-for-monitors.md): A fail-back pauses a shard for as long as the monitors cannot commit
- [K113](K113-stalled-reads-under-writes.md): A disk that stalled only reads caused no failover, also under writes
- [K114](K114-cut-off-host-blocks-cleanup.md): A cut-off host with the lowest id blocked the cleanup
- [K115](K115-rolling-heartbeat-interval.md): A rolling change of heartbeat_interval fenced a healthy host
- [K116](K116-upgrade-drops-reservations.md): After the upgrade from 0.1.0, the disk of a stopped host's VM could be deleted
- [K117](K117-format-beside-foreign-nodes.md): `format` ignores monitors that answer with another version or key
- [K118](K118-export-to-dangling-link.md): An export to a dangling link replaced the link
- [K119](K119-former-lease-timeout.md): A lease_timeout that was once longer delays fences for good
- [K120](K120-interrupted-monitor-format.md): An interrupted `format` of a monitor cannot be repeated
- [K122](K122-resync-overwrites-unproven-copy.md): A resync overwrote the peer's intact copy of a block as lost
- [K123](K123-bad-sector-blocks-cold-start.md): One bad sector at the end of a log blocked a cold start
- [K124](K124-remainder-of-a-write.md): The remainder of a holder's large write landed after the next grant
- [K125](K125-migration-and-older-program.md): A migration erased a VM's reads if the older client was no VM
- [K126](K126-barrier-of-a-shared-disk.md): `disk set --single-writer` made a VM stale whose reads were current
- [K127](K127-open-after-a-holders-exit.md): After a lock holder's exit, opens wait for a live client's writes
- [K128](K128-fenced-stopped-host.md): After a stopped host was fenced or held, every lossless `force` fails all VMs
- [K130](K130-unavailable-stamps-of-free-extents.md): One bad sector in unused stamps kept the pair degraded
- [K140](K140-abandoned-view-blocks-cold-start.md): A member with an abandoned view stops a cold start, and `force` has no effect
- [K141](K141-former-machine-ends-cold-start.md): A target's former machine ends a cold start, and saved writes revert
- [K142](K142-apply-calls-moved-target-running.md): After a power cut, `config apply` says that a dead machine is still running
- [K143](K143-slow-write-taken-for-stalled.md): Another client's unlock failed the write of a slow client
- [K144](K144-shared-read-awaits-paused-host.md): After an export of a shared disk, a read got a briefly paused host fenced
- [K145](K145-partial-trim-after-a-concurrent-write.md): On a full store, a trim of part of a block still got ENOSPC
- [K146](K146-bad-block-at-the-end-of-both-logs.md): One bad block at the end of each target's log stops all I/O after a power cut
- [K147](K147-fence-while-waiting-for-a-client.md): A host was fenced while an open waited for one of its slow clients
- [K150](K150-false-flags.md): `force --accept-data-loss=false` forces
- [K151](K151-moved-monitor-majority.md): A majority of the monitors at new addresses never gets a quorum
- [K160](K160-compaction-moves-a-misread-block.md): Compaction destroyed a block that was misread for 3 s
- [K161](K161-restored-superblock-shard-count.md): `force` restored a superblock with the configuration's shard count
- [K170](K170-sole-copies-freeze-quotas.md): Writes of new blocks wait while each target is the only copy of a different shard
- [K180](K180-new-id-hides-open-client.md): A client read another disk's data after a repair gave its disk a new id
- [K181](K181-shared-requests-never-pass.md): On real processes no shared request passed a waiter that a dead host blocked
- [K191](K191-huge-command-line.md): A client's huge command line occupied the host's event loop
- [K200](K200-salvage-fails-on-degraded-pair.md): `disk export --salvage` copied nothing if one block was unavailable
- [K201](K201-second-node-name-ignored.md): `host fence A B` succeeded and fenced only A
- [K202](K202-resync-waits-for-a-bad-sector.md): A resync waits for good for a bad sector in a disk's data
- [K203](K203-unlock-burst-blocks-host.md): A burst of unlocks blocked a host's event loop
- [K204](K204-promise-waits-fence-host.md): Lock holders that exited with a forked child got their host fenced
- [K205](K205-write-behind-unsent-replies.md): An unlock failed the write of a client that read its replies slowly
- [K206](K206-shared-header-awaits-paused-host.md): After an export of a shared disk, a read or a write still got a paused host fenced
- [K207](K207-false-enospc-for-credit.md): Unflushed overwrites made other disks' writes fail with ENOSPC
- [K208](K208-waiting-writes-outgrow-a-joiner.md): With `min_copies = 2`, writes wait for good for a smaller store
- [K209](K209-bad-block-before-a-torn-batch.md): One bad block before a torn batch stopped all I/O after a power cut
- [K210](K210-false-enospc-below-min-copies.md): With `min_copies = 2` and one target down, writes that fit failed with ENOSPC
- [K211](K211-floor-of-old-monitors-cuts-a-log.md): The floor of old monitors let a start cut the only in-sync log
- [K212](K212-resync-drops-unchanged-blocks.md): A resync drops intact extents on the joiner, and never copies them again
- [K213](K213-stop-waits-for-a-scan.md): A clean stop closed the NBD socket, and then waited for a running `check`
- [K214](K214-late-writes-to-another-disk.md): A lock holder's writes to another disk landed after the next grant
- [K215](K215-requests-of-a-dying-command.md): A killed command's queued requests started after the next grant
- [K216](K216-repeated-write-after-a-lost-lock.md): A lock holder's QEMU repeated a write after the next grant
- [K217](K217-migration-of-a-writer.md): The migration of a writer erased the protection against a second instance
- [K218](K218-socat-and-a-clean-stop.md): Behind socat, a VM continued after a clean stop although it ran elsewhere
- [K219](K219-damaged-tail-overwrites-peer.md): A damaged, uncommitted record replaces the peer's saved block
- [K220](K220-misread-segment-headers.md): Two misread headers of the last segment cut a log for good
- [K221](K221-force-names-one-target.md): `force` reports shards that it left out, and `status` names the same target for ever
- [K222](K222-withdrawal-flood.md): One connection that requested and withdrew a lock stalled its host's saved writes
- [K223](K223-renamed-released-disk.md): A released client's record kept the former name of its disk
- [K225](K225-removed-host-reserves-disks.md): After the upgrade, a removed host still reserves every disk
- [K226](K226-second-node-passes-for-reconnect.md): A short second connection made the host forget a VM that had not reconnected
- [K227](K227-ready-before-reopen.md): A restarted host counted as ready before it had reopened its clients' disks
- [K228](K228-unread-promises.md): Unread promises used up a host's memory for clients
- [K229](K229-paused-holder-loses-lock.md): A lock holder that was paused for 45 s got a false `LOCK_LOST`
- [K230](K230-reset-reorders-waiters.md): A connection reset moved a lock's waiter behind later ones
- [K231](K231-read-error-drops-saved-tail.md): A temporary read error dropped saved records that an old peer lacked
- [K232](K232-damaged-tail-with-late-peer.md): A damaged tail was committed unread if the peer started later
- [K233](K233-bad-stamp-block-drops-extents.md): One bad stamp block made a joiner drop intact extents
- [K234](K234-dead-bad-sector-blocks-start.md): A bad sector in dead data kept the store closed after a torn batch
- [K235](K235-force-fails-during-election.md): `force` of a target failed during an election
- [K240](K240-abandoned-blocks-outlast-repair.md): A failed `--allow-degraded` stayed in effect
- [K241](K241-mismatches-counted-by-segment.md): After read errors, compaction destroyed a block that was misread once
- [K242](K242-staged-block-counts-as-lost.md): A metadata block that a joiner had staged counted as lost
- [K243](K243-scrub-omits-superblocks.md): `scrub` passed with damaged superblocks
- [K244](K244-refused-apply-accepts-address.md): A refused `config apply` ended a cold start
- [K245](K245-read-error-during-format.md): A read error during the format of a replacement ended the target
- [K246](K246-removed-host-and-linked-store.md): The metrics omitted a removed host that was active, and `target grow` checked the wrong file system
- [K247](K247-readers-delay-a-writer.md): Short-lived readers delay a single writer
- [K248](K248-grown-store-is-larger.md): A new store held less than a grown one of the same size
- [K249](K249-compaction-without-delay.md): Compaction retried a damaged segment without a delay
- [K260](K260-stale-file-blocks-cold-start.md): A monitor that had run since before a target's move did not end a cold start
- [K270](K270-moved-monitor-votes-under-old-address.md): After a cold start, a moved monitor voted under its old address
- [K271](K271-checker-ignores-unavailable-metadata.md): The simulator's checker allowed no write to fail for an unavailable metadata block
- [K272](K272-former-machine-with-its-store.md): A former machine with its store ended a cold start, although the monitors' files had the move
- [K273](K273-force-after-failed-config-apply.md): After a failed `config apply`, `force` left a moved target refused
- [K274](K274-simulated-operator-misses-absent-store.md): The simulated operator did not force during a cold start that waited for an absent store
- [K280](K280-first-write-during-a-destinations-open.md): A source's first write during its destination's open made the migrated VM stale
- [K281](K281-destination-finds-the-previous-source.md): A destination takes the VM's previous source for its own
- [K282](K282-holder-paused-during-a-read.md): A lock holder that was paused for 1.3 s during a read got a false `LOCK_LOST`
- [K283](K283-killed-command-writes-another-disk.md): A killed command's writes to another disk landed after the next grant
- [K284](K284-atomic-operation-on-another-disk.md): An ended command's atomic operation on another disk landed after the next grant
- [K285](K285-idle-qemu-of-a-holder.md): A holder's QEMU that had not reconnected wrote after the next grant
- [K286](K286-terminated-child-starts-requests.md): A child that died of SIGTERM started its queued writes after the next grant
- [K287](K287-unlock-waits-for-an-unrelated-client.md): An unlock waits for an ended client of an unrelated disk
- [K288](K288-new-child-of-a-former-holder.md): A former holder's new child writes after the next grant
- [K402](K402-busy-holder-learns-late.md): A busy holder learned of the loss of its lock after the next grant
- [K403](K403-library-client-reconnects.md): A former holder reconnected through the library and wrote after the next grant
- [K404](K404-fenced-holder-opens-another-disk.md): A fenced holder wrote to a disk that it opened afterwards
- [K418](K418-killed-command-on-a-busy-host.md): A killed command's unread writes landed after the next grant on a busy host
- [K310](K310-nested-lock-commands.md): The command of a nested `fencevol lock` wrote after the outer lock's next grant
- [K311](K311-orphan-of-a-former-holder.md): A former holder's orphaned descendant writes after the next grant
- [K426](K426-requests-before-disc-discarded.md): After any unlock on a host, the writes before a `DISC` were discarded
- [K428](K428-paused-idle-holder.md): An idle holder that was paused for about 29 s got a false `LOCK_LOST`
- [K429](K429-closed-holder-becomes-stale.md): A holder that had closed a single-writer disk became stale
- [K430](K430-containers-share-a-marker.md): A holder's marker refused the clients of another container
- [K434](K434-socat-client-after-an-abandoned-stop.md): A flushed client of socat was stale after an abandoned clean stop
- [K443](K443-displaced-socat-client.md): A displaced VM behind socat took its disk back after a clean restart
- [K444](K444-released-lock-fails-an-orphan.md): A released lock made an orphaned VM stale at a clean restart
- [K445](K445-socat-client-after-a-stop-without-lease.md): A flushed client of socat was stale after a stop without a lease
- [K510](K510-pid-namespace-survives-lock.md): Pid 1 of a PID namespace survived a killed `fencevol lock`
- [K511](K511-lock-keeps-zombies.md): `fencevol lock` reaped no orphan while its command ran
- [K512](K512-interrupted-repair.md): An interrupted `check --repair --zero-lost` later zeroed another disk's lost ranges
- [K513](K513-killed-lock-guard.md): Pid 1 of a PID namespace survives if the lock's guard is killed too
- [K446](K446-three-nested-lock-commands.md): The command of three nested locks wrote after the outer unlock
- [K447](K447-whole-disk-lock-and-growth.md): The default lock of the whole disk did not cover a growth
- [K435](K435-attach-through-another-host.md): A QEMU that had just detached a disk was refused it by another host of its machine
- [K439](K439-loss-on-an-added-host.md): After a loss on an added host, an older host of the machine served QEMU
- [K289](K289-check-holds-the-catalog.md): A `check` that waited for a dead host blocked renames
- [K320](K320-description-of-a-batch-across-segments.md): The parity did not restore a last batch that spans segments
- [K321](K321-position-marker-without-checksum.md): A flipped bit in a position marker made a current disk an old copy
- [K322](K322-misread-after-a-format.md): A target exited if it misread the store that it had just formatted
- [K323](K323-failed-read-reported-as-enospc.md): An unaligned trim or write-zeroes reported a failed read as `ENOSPC`
- [K340](K340-damaged-segment-headers-block-a-replacement.md): A store with a damaged log was never replaced if both headers of a segment were damaged too
- [K341](K341-locks-misnames-metadata.md): `locks` gave some metadata blocks the name of another kind
- [K342](K342-status-calls-a-current-disk-stale.md): `status` called the disk of a primary that had just started stale
- [K330](K330-new-cluster-beside-an-unmounted-store.md): A mistaken `format` overwrites the target that it did not touch
- [K331](K331-stop-during-an-unseen-join.md): The simulator rejected the fence of an epoch that its host never saw
- [K332](K332-resets-on-a-slow-link.md): The simulator rejected the fence of a host that could complete no session
- [K333](K333-uncommitted-move-hides-the-leader.md): A monitor with an uncommitted move never found the leader
- [K334](K334-lost-view-outranks-announcements.md): A member with a lost view ignored the monitors' new addresses
- [K335](K335-former-lease-timeout-delays-floors.md): A lease_timeout that was once longer delayed saved writes after a cut
- [K336](K336-delayed-force.md): The delayed request of a failed `force` discarded later writes
- [K337](K337-force-reports-from-a-follower.md): `force` reported no loss after it had discarded saved writes
- [K338](K338-removal-of-a-paused-host.md): A running host stayed marked as removed
- [K360](K360-checker-and-unavailable-metadata.md): The simulator's checker rejected documented errors for unavailable metadata
- [K400](K400-recovery-erases-evidence-of-a-lost-map.md): After a rollback, a lost map and lost stamps turned saved data into zeros
- [K401](K401-power-cut-during-a-failover.md): A power cut during a failover made all shards wait for `force`
- [K408](K408-discard-masks-stall-trims.md): Discard masks stalled small trims on a full store
- [K411](K411-fast-requests-hide-a-slow-disk.md): A few fast requests hid a slow disk
- [K412](K412-interrupted-command-behind-a-cut.md): A `disk delete` that was interrupted during a cut later deleted a new disk
- [K413](K413-drained-target-counts-as-up.md): A dead target counted as up while it was drained
- [K300](K300-benchmark-ends-the-source-early.md): Under load, the benchmark ended a migration's source before the takeover
- [K406](K406-idle-application-breaks-a-migration.md): An idle application made a migrated VM stale
- [K405](K405-abandoned-stop-during-a-reconnect.md): An abandoned stop made a flushed VM stale during its reconnect
- [K301](K301-second-node-precedes-the-reopen.md): A second block node that preceded the host's reopen made it forget a VM
- [K324](K324-format-needs-an-outgoing-connection.md): A blank target that could not connect to its peer was never formatted
- [K419](K419-stale-reader-migrates.md): A stale VM with a read-only disk can migrate
- [K420](K420-idle-guest-after-a-restart.md): Without a reconnect delay, an idle guest is paused after a restart of its host
- [K421](K421-misread-monitor-state.md): A monitor that misread its state never read it again
- [K407](K407-abandoned-stop-after-a-copy.md): A stop without a lease made a flushed VM stale after an earlier backup
- [K302](K302-concurrent-reconnects-through-socat.md): Concurrent reconnects through socat made it stale
- [K415](K415-misread-of-the-only-copy.md): Misreads of the only current copy destroyed saved data (also K416, K417, K436, K441)
- [K424](K424-stop-waits-for-an-open.md): A clean stop waited for an open that another host delayed
- [K427](K427-suspended-command-delays-a-stop.md): A suspended `disk delete` stretched a clean stop to a minute
- [K425](K425-detached-disk-cannot-return.md): After a restart of its host, a detached disk could never return to its VM
- [K414](K414-scrub-misses-end-marker.md): `scrub` did not replace the damaged end marker of an idle log
- [K422](K422-repair-skips-unused-stamps.md): `check --repair` left a corrupt block of unused stamps
- [K423](K423-misreading-target-stalls-flushes.md): A target that misread every block stalled the flushes of a redundant pair
- [K431](K431-stop-during-a-join.md): A host that stopped cleanly during its join was fenced
- [K437](K437-policy-change-passes-for-a-write.md): A change of the policy made a migrated VM stale
- [K432](K432-application-after-a-restart.md): After a restart of its host, an idle application again broke a migration
- [K475](K475-unrelayed-replies.md): A client of socat repeated applied writes after a clean restart
- [K476](K476-fence-and-hand-over-deadlock.md): A crashed host and a lost store stopped all writes with min_copies = 2
- [K477](K477-option-value-taken-for-force-share.md): An option value with a U turned the check of a copy off
- [K478](K478-copy-on-read-destination.md): A migrated VM with a copy-on-read filter could not write
- [K479](K479-image-at-an-offset.md): A migrated VM with an image at an offset cannot write
- [K433](K433-stale-writer-of-a-backing-file.md): A stale VM can migrate if its written disk has become a backing file
- [K440](K440-stale-vm-blocks-other-guests.md): One stale VM kept healthy guests from attaching its disk
- [K438](K438-prolonged-stop-fails-idle-client.md): A prolonged stop made an idle, flushed VM stale
- [K442](K442-pending-override.md): The override of a failed `force` is committed later
- [K456](K456-killed-force.md): The override of a killed `force` is committed later
- [K457](K457-interrupted-force.md): An interrupted `force` took effect after it had exited
- [K450](K450-zeros-at-both-log-ends.md): Zeros at the end of a log lose saved writes silently if the peer's log is no longer
- [K451](K451-misread-store-is-formatted.md): A misread at a target's start got its intact store formatted
- [K540](K540-format-after-the-peer-is-lost.md): A damaged store was formatted after its peer had died
- [K542](K542-changing-misread-of-a-checkpoint.md): A changing misread beside a damaged checkpoint page got a recoverable store formatted
- [K452](K452-misread-superblocks.md): One misread of the superblocks marked a store as lost
- [K560](K560-store-zeroed-in-use.md): A store that is zeroed under its running target is not replaced
- [K561](K561-staging-file-read-once.md): One failed read of the staged metadata left a joiner without any
- [K485](K485-read-errors-lose-a-joiners-stamps.md): Brief read errors on a joiner replaced its intact stamps by lost ones
- [K541](K541-misread-after-read-errors.md): After read errors, two equal misreads made a joiner give up its intact stamps
- [K486](K486-verification-ignores-allow-degraded.md): `--allow-degraded` could not end the verification before a full copy
- [K487](K487-zeroing-races-with-a-trim.md): An unaligned write-zeroes that raced with a write and a trim got `ENOSPC`
- [K490](K490-no-fail-back-after-boot.md): No shard failed back on a machine that had just booted
- [K491](K491-scrub-skips-newest-blocks.md): `scrub` skipped a backup's most recently saved blocks
- [K465](K465-delayed-fence-ends-a-later-epoch.md): A delayed `host fence` fenced a later epoch
- [K466](K466-delayed-release.md): A `disk release` took effect after its command had ended
- [K467](K467-flags-hide-an-open-record.md): A host did not wait for another host's close of a detached disk
- [K468](K468-shared-writer-skips-the-read-check.md): The reads of a client that wrote under the shared policy were never checked
- [K525](K525-read-barrier-hides-an-outdated-read.md): A third client's read barrier hid an outdated read of a suspended shared writer
- [K526](K526-policy-round-trip-hides-an-outdated-read.md): A change to the shared policy and back hid an outdated read
- [K492](K492-plus-name-is-skipped.md): A disk named `++` was silently skipped
- [K494](K494-signature-test-destroys-data.md): A test of the superblocks' salvage sometimes destroyed the data that it then expected
- [K500](K500-serving-shard-during-a-cold-start.md): `status` showed a serving shard during a cold start that could not end
- [K501](K501-three-false-simulator-failures.md): Three kinds of failed seeds were blamed on the simulator, one of them rightly
- [K502](K502-wait-for-a-torn-old-copy.md): A rebooted target with every commit waits for its peer's torn old copy
- [K493](K493-repeated-writes-through-a-proxy.md): QEMU repeated an applied write whose reply a proxy had lost
- [K515](K515-incoming-as-a-value.md): A VM named `-incoming` passes for a migration's destination
- [K530](K530-lock-of-a-daemon-killed.md): The end of a `fencevol lock` killed the lock command of a daemon
- [K531](K531-nested-lock-on-a-paused-host.md): A nested lock's paused host wrote after the outer lock's next grant
- [K532](K532-exit-during-unlock.md): An open hung after a holder with a forked child had exited during its unlock
- [K533](K533-lock-command-reads-terminal.md): A lock command that read the terminal stayed stopped, and kept the lock
- [K516](K516-second-connection-through-socat.md): The only writer behind socat fails after a clean restart, if socat had a second connection
- [K517](K517-new-client-of-socat-inherits-an-age.md): A new client of socat gets the position of one that has exited
- [K495](K495-cut-during-fail-back.md): A test cut a host off during a fail-back, and expected that nobody waits for it
- [K518](K518-repeat-detector-refuses-healthy-clients.md): The detection of repeated writes refused healthy clients
- [K520](K520-torn-log-of-an-earlier-release.md): A torn last batch of commit 3321fdc kept the store closed
- [K521](K521-election-hides-the-peer-from-force.md): After an election, `force` took a running peer for stopped
- [K522](K522-salvage-without-a-quorum.md): Without a quorum, `force` skipped the comparison of a salvaged log
- [K527](K527-first-shared-write.md): A first write under the shared policy hides an outdated read
- [K523](K523-starved-monitor-blocks-force.md): A repeatedly paused monitor makes `force` fail
- [K534](K534-nested-lock-without-a-terminal.md): The command of a nested lock does not get the terminal
- [K528](K528-policy-round-trip-refuses-a-writer.md): Two changes of the policy during a clean stop make a healthy writer stale
- [K610](K610-equal-first-block.md): A new write that began as an earlier one made a relayed QEMU stale
- [K611](K611-retry-after-enospc.md): The retry of a write that had found no space made a relayed QEMU stale
- [K612](K612-reader-stale-after-set-shared.md): `disk set --shared` made a disconnected reader stale
- [K613](K613-crash-erases-relayed-reads.md): A crash of the host erased a relayed QEMU's outdated reads
- [K614](K614-repeat-after-set-single-writer.md): A repeated write was applied if its disk had become single-writer
- [K615](K615-idle-client-becomes-newest.md): An idle client of socat became the newest at a second restart
- [K616](K616-shared-write-hides-an-outdated-read.md): A write under the shared policy outdated a read under single-writer unnoticed
- [K617](K617-displaced-client-of-a-busy-proxy.md): A displaced QEMU took its disk back through a proxy with another connection
- [K618](K618-old-reader-blocks-a-proxy.md): An old reader made a restarted proxy unwritable
- [K619](K619-repeat-reserves-nothing.md): A zeroing with `NO_HOLE` that counted as a repeat reserved nothing
- [K535](K535-fence-of-an-outer-lock.md): A nested command's writes follow the fence of the outer lock's host
- [K496](K496-guest-tests-hang.md): Two guest tests hung in one run
- [K580](K580-stop-destroys-the-intact-lost-store.md): The remedy for two lost stores destroys the only intact one
- [K581](K581-drain-accepts-an-unreadable-peer.md): `wait` and `target drain` accept a target whose reads all fail
- [K582](K582-stalled-monitor-counts-as-voting.md): A monitor with a stalled disk counts as voting
- [K583](K583-outage-without-an-alert.md): All I/O waits, but no alert fires
- [K584](K584-doubled-signal-skips-the-cleanup.md): A closed terminal kills a transfer before its cleanup
- [K575](K575-checker-rejects-a-correct-refusal.md): The fault tests' checker rejected a correct refusal
- [K570](K570-resync-into-a-full-store-stalls.md): A resync into a full store did not finish
- [K590](K590-torn-copy-of-a-small-disk.md): A copy of a running VM's small disk succeeded and was torn
- [K591](K591-lost-flush-after-a-vhost-user-migration.md): A guest on vhost-user-blk lost a flushed write after a migration
- [K592](K592-restarted-daemon-hides-a-lost-write.md): A restart of `qemu-storage-daemon` or `qemu-nbd` hid a lost write
- [K593](K593-flash-in-a-part-of-a-disk.md): After a migration, a UEFI variable store in LUKS dropped all changes
- [K594](K594-qcow2-inside-luks.md): A migrated VM with qcow2 inside LUKS cannot write
- [K595](K595-probed-luks-image.md): A migrated VM with a probed LUKS image could not write
- [K596](K596-unlock-fails-a-write.md): An unlock failed a write of the same handle
- [K576](K576-unfinished-resync-under-an-old-view.md): Under old monitor disks, a half-resynced store served another disk's data
- [K620](K620-verification-drops-a-cached-block.md): The verification before a format dropped the last intact copy of a block
- [K621](K621-failed-open-of-the-staging-file.md): One failed open of the staged metadata left a joiner without any
- [K622](K622-torn-staging-file-blocks-a-new-store.md): A torn staging file blocked the resync of a replaced store
- [K660](K660-damaged-staging-file.md): A damaged staging file blocked the resync of the metadata
- [K600](K600-salvage-omits-a-cached-block.md): A salvage export did not list a given-up block that its host cached
- [K601](K601-unconverted-checksums-differ.md): After an upgrade, `check` said that equal replicas differ
- [K602](K602-read-barrier-below-min-copies.md): Below `min_copies`, the reads of a client that has not written wait
- [K603](K603-removed-host-stays-held.md): The hold of a removed host could not be ended
- [K625](K625-flash-rule-loses-an-update.md): The rule for flash devices erased the outdated reads of an ordinary disk
- [K626](K626-other-layouts-of-a-flash-device.md): After a migration, other layouts of a flash device drop all changes
- [K627](K627-restarted-daemon-displaces-a-vm.md): A restart of a stale `qemu-storage-daemon` lets its old VM displace the new one
- [K628](K628-torn-rebase.md): `qemu-img rebase` of a small busy backing disk succeeded and was torn
- [K629](K629-restarted-nbdkit-hides-a-lost-write.md): A restart of `nbdkit -f` hid a lost write
- [K635](K635-abandoned-block-differs.md): After a repair gives up a data block, `check` says that the replicas differ
- [K636](K636-conversion-repeats-at-restart.md): One damaged block makes each restart repeat the checksum conversion
- [K637](K637-salvage-lists-before-copying.md): A salvage export delayed its copy to list the cached blocks
- [K630](K630-deleted-store-with-an-unreadable-peer.md): A target with a deleted store exited although its peer's store was unreadable
- [K631](K631-peer-zeroed-during-a-hand-over.md): A target with a deleted store exits before its peer notices that its own store was zeroed
- [K632](K632-automatic-drain-is-not-cancelled.md): The monitors' own drain does not end if the intact store returns first
- [K577](K577-refusal-during-a-delayed-close.md): A host refused a QEMU whose close on another host took over 2 s
- [K640](K640-failover-delays-all-locks.md): After a failover below `min_copies`, no application lock is granted
- [K670](K670-handover-after-a-lost-write.md): A handover succeeds after a plain source, or that of a shared disk, has lost a write
- [K671](K671-reused-alias-admits-an-old-client.md): A reused alias admits the client of its previous token
- [K672](K672-restore-misses-a-change.md): `attach --after` misses three changes of a disk
- [K680](K680-older-crash-log.md): An older content of the crash log overwrites saved data, or hides a lost write
- [K681](K681-stale-client-of-a-moved-disk.md): A stale plain client is admitted to a disk that has moved
- [K690](K690-quiet-disks-wait-under-overload.md): Quiet disks wait for 30 to 150 ms on an overloaded drive
- [K780](K780-inactive-destination-cannot-migrate.md): A destination that has not yet run cannot migrate again
- [K790](K790-reset-during-move.md): an unfinished copy becomes the disk after a reset
- [K930](K930-apparmor-denies-the-hook.md): On Debian 12, the hook's installation makes libvirt kill every VM
- [K931](K931-resumed-source-is-overwritten.md): The destination overwrites the saved writes of a source that libvirt has resumed
- [K960](K960-settlement-after-a-fence.md): A host crashes if it is fenced while it settles a move
- [K961](K961-disabled-avx.md): Every node and command dies of SIGILL if the kernel has not enabled AVX
- [K962](K962-planted-files.md): `key generate` and `cluster up` write through a planted file
- [K964](K964-nested-dotted-keys.md): Nested dotted keys crash the configuration parser
- [K932](K932-offline-migration.md): A second start after an offline migration displaces the running VM
- [K933](K933-copy-storage-migration.md): `migrate --copy-storage-all` reverts saved writes
- [K935](K935-restore-of-a-changed-disk.md): Three restores are accepted although a disk has changed
- [K936](K936-flash-device-drops-writes.md): A restart of the host, or a plain migration, drops UEFI variables
- [K901](K901-flush-during-an-upward-merge.md): A flushed write was lost during the deletion of a cloned snapshot
- [K902](K902-read-across-a-snapshot-deletion.md): A read returned zeros while a snapshot was created and deleted
- [K903](K903-write-into-an-uncommitted-growth.md): A saved write beyond the former end was lost with an uncommitted growth
- [K904](K904-token-connects-without-a-probe.md): A dead client's trim erased the saved write of a token that connected later
- [K1150](K1150-merge-under-an-uncommitted-opaque-flag.md): A merge emptied the parent under an uncommitted opaque flag
- [K1151](K1151-merge-into-an-uncommitted-mapping.md): A merge moved the only copy into a client's uncommitted extent
- [K946](K946-migration-leaves-a-stale-guest.md): A migration succeeds, and leaves a stale guest
- [K947](K947-clean-stop-makes-a-successor-stale.md): A clean stop of the source made a successor stale
- [K949](K949-move-makes-a-reader-stale.md): A move made the reader of a crashed host stale
- [K950](K950-libvirtd-crash-or-restart.md): After a crash or restart of libvirtd, a restore is refused, or guests stay paused
- [K951](K951-orderly-close-makes-a-client-stale.md): An orderly close made a client stale
- [K952](K952-reader-cannot-attach-or-connect.md): One backing store under two disks cannot start, and a long snapshot name cannot be attached
- [K953](K953-held-host-is-on.md): The fence agent reports a held host as on
- [K1161](K1161-stop-waits-for-an-unused-attachment.md): The clean stop of a host never ends if an attachment without a client remains
- [K1174](K1174-plain-source-after-a-rollback.md): After a rollback, `attach --from plain` accepts a stale source
- [K922](K922-state-of-an-earlier-format.md): A host's crash log or registry of an earlier `format` acts on the new volume
- [K948](K948-needlessly-stale-attachments.md): A torn registry, a reset, a failover or `EINTR` makes all attachments of a crashed host stale
- [K1003](K1003-token-file-of-a-newer-release.md): A refused host erases a token file of a newer format
- [K1173](K1173-import-across-a-rollback.md): An import that spans a rollback succeeds with missing data
- [K1190](K1190-invalid-reply-aborts-a-host.md): A primary's invalid reply aborts a host
- [K905](K905-merge-while-a-target-is-down.md): After `force`, a disk whose snapshot had been deleted lost old writes
- [K908](K908-moved-disk-and-old-stores.md): A moved disk vanished with old copies of the destination's stores
- [K1300](K1300-retained-source-keeps-its-name.md): A move's source kept the name of a deleted or renamed disk
- [K1301](K1301-first-start-of-a-spare.md): A spare aborted at its first start
- [K1020](K1020-tests-on-an-overloaded-machine.md): Four tests fail on an overloaded machine
- [K909](K909-backup-on-a-full-file-system.md): The manual's incremental backup succeeded on a full file system
- [K910](K910-repeated-backup-keeps-zeroed-data.md): A repeated incremental backup kept data that had been zeroed
- [K1153](K1153-trim-takes-effect-twice.md): One trim zeroed a block twice, and erased a later write
- [K1152](K1152-mask-fetch-waits-for-a-direct-slot.md): Pipelined requests deadlocked a shard's direct operations
- [K1176](K1176-force-undoes-a-growth.md): After `force` had undone a growth, the next growth exposed its writes
- [K1100](K1100-large-pages-zero-neighboring-buffers.md): With pages above 4 KiB, a shrinking cache could zero dirty buffers
- [K965](K965-move-waits-for-its-own-client.md): A move deadlocked with a client whose opener had exited
- [K967](K967-lock-wait-delays-a-stop.md): A wait for a lock delayed a clean stop by 60 s (partly open)
- [K968](K968-idle-leave.md): Leaving an idle pair blocked opens, and turned a lossless `force` into a rollback
- [K969](K969-outage-reaches-other-pairs.md): One pair's outage reached the others (partly open)
- [K1255](K1255-long-lock-blocks-other-disks.md): A move or merge blocked the commands of other disks
- [K1009](K1009-stop-in-a-move-reserves-nothing.md): A clean stop during a move left the disk unreserved (partly open)
- [K1010](K1010-moves-beside-unusual-clients.md): A disk could not move after a restart, and a stalled reader paused its writer
- [K1260](K1260-leftovers-of-a-crash.md): A crash during a move or a snapshot blocked later commands
- [K1540](K1540-detach-blocks-its-token.md): A detach that waited for a pair blocked the token's other disks
- [K966](K966-bitmap-query-deadlocks-a-deletion.md): An abandoned bitmap query deadlocked `snapshot delete` and `disk rename`
- [K1004](K1004-trims-kept-their-space.md): Trims under a snapshot, and imported trims, never freed their space
- [K1005](K1005-deleted-templates-kept-their-layers.md): After 31 restores by clone, a disk could have no snapshot
- [K1006](K1006-copies-took-the-last-space.md): A move or a merge gave other disks `ENOSPC`
- [K1007](K1007-map-blocks-are-not-freed.md): Deleted disks keep their map blocks (open)
- [K1008](K1008-xfs-store-could-not-grow.md): On XFS, a store could not grow or open although the space was free
- [K1006](K1006-merge-drops-a-reservation.md): A snapshot's deletion dropped a `NO_HOLE` reservation
- [K984](K984-deletions-exceed-the-host-memory.md): Concurrent snapshot deletions exceeded the host's memory
- [K938](K938-unread-reply-of-an-unknown-proxy.md): Behind an unlisted proxy, an attachment repeats a write over a newer one
- [K1120](K1120-displaced-client-looks-new.md): A displaced client behind an unknown proxy writes again
- [K937](K937-write-after-the-next-grant.md): A write lands after the lock's next grant
- [K963](K963-forged-marker.md): A forged marker locks other clients out
- [K1121](K1121-write-after-the-holders-close.md): A process without the token writes after its lock's holder has closed
- [K1162](K1162-move-classifies-an-exited-opener.md): After a move, the kernel's NBD client writes through a plain name
- [K934](K934-fence-during-a-clean-stop.md): After a fence during a clean stop, an attachment resumes as after a clean one
- [K939](K939-two-copies-of-a-vm.md): After an automatic fence, two copies of a VM write
- [K1160](K1160-restart-waits-for-a-stop.md): A crashed node's restart waits for another service's stop, which can deadlock a pair
- [K940](K940-retype-reverts-the-volume.md): A restart of the host at the end of a retype reverts the volume at the next reboot
- [K941](K941-reimage-installs-the-former-image.md): After a crash of Cinder, a reimage installs the former image
- [K942](K942-upload-interprets-the-volume.md): The upload of a volume that starts with a qcow2 header has other content
- [K943](K943-deleted-instance-keeps-its-volumes.md): An instance that is deleted during its host's restart keeps its volumes for ever
- [K944](K944-temporary-disk-outlives-its-volume.md): A deleted volume's data remains in a temporary disk
- [K945](K945-snapshots-block-reimage-and-deletion.md): Snapshots block reimage and deletion, and a migration fails snapshots
- [K1180](K1180-cinder-outage-reverts-a-retype.md): An outage of Cinder at the end of a retype reverts the volume at the next reboot
- [K911](K911-disk-hides-snapshot.md): A disk of another pair hides a snapshot
- [K912](K912-duplicates-after-force.md): After `force`, two disks keep one name
- [K913](K913-moved-disk-renamed.md): The only copy of a moved disk is renamed as a duplicate
- [K914](K914-repair-repeats-a-name.md): A repair gives disks of two pairs one name
- [K915](K915-moving-disk-is-missing.md): A moving disk is omitted, listed twice or not found
- [K916](K916-stale-client-in-another-pair.md): A stale client continues on a disk in another pair
- [K917](K917-clone-reads-another-disk.md): After a template's repair, a running clone reads another disk's data
- [K918](K918-recovered-disk-is-a-snapshot.md): A recovered disk reads as its first snapshot
- [K919](K919-repair-undoes-zeros.md): A repair turns a clone's saved zeros into the template's data
- [K920](K920-repair-clears-settings.md): A header's repair silently clears write-through and the limits
- [K921](K921-unverified-data-stays-unreadable.md): Unverified data of a deleted template cannot be accepted
- [K1012](K1012-exclusive-size-and-lost-blocks.md): `check` does not list a lost data block, and `EXCLUSIVE` is too small after a rollback
- [K1013](K1013-stopped-memory-holder.md): A stopped `memory-holder` outlives its cluster
- [K1141](K1141-settlement-deletes-the-only-current-copy.md): A settlement deletes the source beside an earlier disk of its name
- [K1142](K1142-export-list-misses-a-moving-disk.md): `NBD_OPT_LIST` omits a moving disk
- [K1140](K1140-interrupted-repair-frees-a-template.md): A repair repeats entries, and can free a deleted template
- [K1311](K1311-restore-after-zero-lost.md): `attach --after` accepts a disk that `--zero-lost` has changed
- [K1312](K1312-all-layered-entries-lost.md): After the loss of all layered entries, a recovered disk reads zeros
- [K1170](K1170-snapshot-of-a-restored-duplicate.md): A snapshot's export comes from a restored duplicate, or waits for other pairs
- [K1171](K1171-repair-unchecks-a-pair.md): `check --repair` makes a healthy pair's names unchecked
- [K1172](K1172-zeroed-snapshot-stays-a-base.md): After `--zero-lost`, incremental backups differ from their snapshot
- [K1175](K1175-forced-pair-waits-for-another.md): A forced pair opens no disk while another pair is in its cold start
- [K906](K906-damage-after-the-verification.md): A spare replaced the only intact copy of a block that was known to be corrupt
- [K907](K907-reset-beside-a-replaced-target.md): `pair reset` gave up a pair whose replaced target had every saved write
- [K923](K923-foreign-store-without-a-volume-id.md): An upgraded cluster took another volume's store of 0.2.0 as in sync
- [K924](K924-lost-move-with-a-blank-witness.md): With old monitor drives, a replaced or moved target served old data
- [K925](K925-incomplete-copy.md): A waiting target opened a store that was still being copied
- [K1268](K1268-damage-after-a-spares-assignment.md): A replaced target had the only intact copy of a block, and could not supply it
- [K1265](K1265-start-during-a-copy-to-a-device.md): A target that was started during a copy to its device opened the incomplete store
- [K1360](K1360-own-writes-count-as-a-copy.md): A damaged store on a block device was never replaced
- [K1440](K1440-silent-replaced-target.md): Each failed repair waited for a replaced target whose machine was off
- [K1441](K1441-check-omits-lost-data.md): `check` listed no lost data if a target's list timed out
- [K1224](K1224-stamps-during-a-conversion.md): A joiner gave up intact blocks during the conversion of its checksums
- [K1267](K1267-slow-moves.md): `pair remove` moved 3 small disks a second
- [K1361](K1361-crash-after-each-opening.md): A target that crashed after each opening was never replaced
- [K1220](K1220-accepted-data-of-another-disk.md): `--accept-unverified` can show another tenant's data
- [K1223](K1223-both-names-of-a-store-are-deleted.md): The only current store is destroyed after the deletion of both its names
- [K1264](K1264-foreign-store-at-the-first-start.md): A target's first start after an upgrade accepts another volume's store
- [K1269](K1269-no-witness-of-a-move.md): A former target serves old data if no running node knows of its replacement
- [K1362](K1362-resync-waits-for-a-staged-block.md): A resync waited for a block that its joiner already had
- [K1330](K1330-crashing-target-is-never-replaced.md): A target that exited during each opening was never replaced
- [K1331](K1331-resynced-target-cannot-serve-alone.md): After a cold start with a blank target, that target could not serve alone
- [K1332](K1332-downgrade-keeps-a-drain.md): Going back to 0.3.0 keeps a target drained for a spare (open)
- [K1258](K1258-damaged-claim-file.md): A spare with a damaged claim file exited at each start
- [K1650](K1650-config-apply-after-a-reset.md): After the guide's reset of a pair with a spare, `config apply` failed
- [K1651](K1651-force-of-an-unlisted-spare.md): `force` did not find a spare that was added as the guide says
- [K1000](K1000-one-failure-uses-every-spare.md): One failure used up every spare
- [K1001](K1001-unsuitable-spare.md): A used or too small spare locked the intact target out
- [K1002](K1002-ready-spare-is-not-used.md): A pair kept one copy although a spare was `ready`
- [K1003](K1003-replaced-target-opens-its-store.md): A replaced target opened and changed its store
- [K1130](K1130-partial-joiner-counts-as-a-copy.md): With `min_copies = 2`, a store that lacked a shard counted as a second copy
- [K926](K926-recent-copies-of-both-stores.md): Recent copies of both stores revert saved writes without an error
- [K1181](K1181-crash-of-nova-reverts-a-retype.md): A crash of nova-compute at the end of a retype reverts the volume at the next reboot
- [K1110](K1110-guest-stays-paused-after-a-migration.md): A guest stays paused if its first request after a migration fails
- [K1163](K1163-poweroff-leaves-vms-attached.md): A hypervisor's poweroff leaves ended VMs attached
- [K1021](K1021-slow-target-beside-a-busy-peer.md): The scenario `target-slow` can wait for an exclusion that no rule promises
- [K1219](K1219-stopped-clock.md): A host whose clock has stopped serves outdated cached reads (open)
- [K1242](K1242-broken-connection-or-late-restore.md): A broken connection of a shared disk, or a late restore, is refused (open)
- [K1236](K1236-full-runtime-directory.md): One full runtime directory made every later crash fatal (partly open)
- [K1246](K1246-checkers-excuse-errors.md): The checkers excuse errors without their cause
- [K1226](K1226-torn-copy-of-a-shared-disk.md): A copy of a shared disk is of no single instant
- [K1247](K1247-unexplained-failure-of-the-long-run.md): The recording client took a hang-up for an error
- [K1266](K1266-proxy-discards-a-reply.md): A client repeats a write whose reply its proxy has read and lost
- [K1320](K1320-upgrade-revokes-a-running-vm.md): The upgrade fails a running VM that has a stale disk from an earlier crash
- [K1321](K1321-crash-of-the-source-fails-its-successor.md): A crash of the source's host process fails a migrated VM that reads
- [K1322](K1322-crash-during-an-unplug.md): A host's crash during the detach of several disks fails the token's other disks
- [K1340](K1340-unaligned-search-in-a-store.md): A test damages the wrong block in one of 256 stores
- [K1341](K1341-lock-test-expects-a-resumption.md): A lock test expects a shared attachment to survive a fence
- [K1370](K1370-clean-stop-used-a-freed-handle.md): A host crashes during its clean stop if a client has a waiting write and an unsent read
- [K830](K830-blank-joiner-stalls-all-writes.md): The resync of a blank drive stalled all writes
- [K1430](K1430-paused-joiner-slows-all-writers.md): A pause of a joiner gave every writer the lowest rate
- [K1350](K1350-crash-during-a-detach.md): A crash during `detach --migrated` or `--saved` defeats its repetition
- [K1371](K1371-rolled-back-trim-exposes-the-snapshot.md): After `force`, a trimmed extent read as its snapshot
- [K730](K730-overload-excludes-running-targets.md): An overload gets running targets excluded and hosts fenced (partly open)
- [K833](K833-concurrent-creations-time-out.md): Concurrent `disk create` commands time out (open)
- [K1400](K1400-reconnect-counts-as-an-exit.md): A target that replaced its connections to the monitors counted as exited
- [K1342](K1342-two-unexplained-test-failures.md): Two tests have failed once each (open)
- [K1450](K1450-torn-copy-after-a-restart.md): A token's copy of a shared disk is torn after a clean restart
- [K1491](K1491-two-successors-of-a-shared-source.md): The destination of a failed migration got a shared disk
- [K1490](K1490-second-vm-takes-an-idle-attachment.md): A second VM wrote through the alias of an idle one
- [K1492](K1492-log-lacks-the-end-of-a-run.md): A migration left a stale VM if the domain's log lacked its end
- [K1493](K1493-lost-reply-leaks-an-alias.md): A lost reply to the hook's attach blocked every later start
- [K1494](K1494-crash-during-the-pivot-reverts-a-retype.md): A crash of libvirtd or nova-compute during a retype's pivot reverts the volume
- [K1451](K1451-interrupted-detach.md): Some interrupted detaches cannot be repeated (open)
- [K1452](K1452-former-runtime-directory.md): A former runtime directory counts as current
- [K1460](K1460-steady-load-hides-a-slow-link.md): A steady load hides a slow link
- [K1461](K1461-starved-target-is-never-excluded.md): A permanently starved target is never excluded
- [K1462](K1462-drain-ends-before-a-late-failover.md): The crash drain gave up before the failover of an overloaded target
- [K1343](K1343-seed-fills-its-store.md): A seed of the simulator filled its store (open)
- [K1470](K1470-longer-backlog-on-a-throttled-drive.md): A throttled drive has a longer backlog than in release 0.3.0
- [K982](K982-zeroing-read-the-old-blocks.md): Zeroing with `NO_HOLE` read the old blocks
- [K1530](K1530-direct-writes-had-no-budget.md): Direct writes copied their data without a budget
- [K983](K983-successor-flushes-leaked-memory.md): A successor's flushes leaked memory on both hosts
- [K1014](K1014-reconnect-escaped-the-rate-limit.md): A client escaped its rate limit by reconnecting
- [K1262](K1262-core-dumps-contained-the-key.md): Core dumps contained the key
- [K1240](K1240-old-key-was-invisible.md): Nothing showed that a node still accepted an old key
- [K983](K983-bitmap-replies-exceeded-their-charge.md): Unread bitmap replies exceeded the host's memory
- [K1531](K1531-short-requests-and-zeroings-were-undercharged.md): Short requests and zeroings were charged too little
- [K1259](K1259-zeroings-outlived-their-client.md): The zeroings of an exited client delayed its disk's deletion
- [K971](K971-deadlock-behind-a-blocking-proxy.md): A connection deadlocked behind `socat -b 262144` (partly open)
- [K1532](K1532-malformed-query-replies-aborted-a-host.md): Two more malformed replies aborted a host
- [K972](K972-monitor-changes-cannot-finish.md): A change of monitors could not finish, or a host could not follow it
- [K1011](K1011-wait-misses-a-pair.md): `wait` and the alerts missed a host that cannot reach one pair
- [K1500](K1500-finalize-beside-old-nodes.md): `upgrade finalize` succeeded beside nodes of the old release
- [K1501](K1501-backup-recipes.md): Two recipes of the backup guide went wrong
- [K1480](K1480-steady-load-delays-failover.md): A steady load tripled the time to a failover
- [K970](K970-bad-sector-in-a-torn-batch.md): After a power cut, a bad sector in a torn batch stops a redundant pair (open)
- [K1481](K1481-pending-write-displaces-a-reader.md): A pending first write displaced a later read-only attachment
- [K985](K985-first-write-starves.md): A first write starves on hot shared blocks
- [K973](K973-hand-over-waits-for-a-dead-host.md): A dead idle host blocks every hand-over for 90 s
- [K1233, K1243](K1233-inspection-waits-for-a-dead-host.md): Inspections wait 90 s for a dead writer
- [K986](K986-writer-of-mapped-blocks-outruns-a-resync.md): A writer of a preallocated range outruns a resync
- [K1230](K1230-fence-waits-for-a-lost-block.md): A fence waits for a corrupt block, or for the second copy (open)
- [K1520](K1520-delays-at-the-limits.md): At the limits of connections and attachments, a neighbor waits over 100 ms (open)
- [K1521](K1521-memory-of-connections-and-attachments.md): Thousands of connections or attachments exceed a host's sizing (open)
- [K1495](K1495-immediate-save-is-never-restored.md): A save directly after a start or restore is never restored (open)
- [K1550](K1550-virsh-migrate-died-of-sigpipe.md): `virsh migrate` died of SIGPIPE in two tests (open)
- [K1610](K1610-debian-shutdown-test-timed-out.md): The Debian test of a poweroff timed out once (open)
- [K1611](K1611-buffers-outside-the-budgets.md): Two kinds of buffer have no bound on their sum (open)
- [K1612](K1612-unconfirmed-leads.md): Leads of the testers that nobody has confirmed (open)
- [K1533](K1533-concurrent-transfers-exceeded-the-host-memory.md): Concurrent exports and imports exceeded the host's memory
- [K1570](K1570-reformatted-monitors-hide-a-pair.md): After another `format` of the monitors, a pair that was down counted as empty
- [K1571](K1571-busy-reader-prevents-a-move.md): A disk could not move beside a busy reader
- [K1590](K1590-upgrade-leaves-no-vm-record.md): A second client takes an idle VM's attachment (partly fixed)
- [K1591](K1591-late-release-detaches-the-next-domain.md): The late release of a failed start detached the next domain of that name
- [K1580](K1580-cinder-deletes-the-destination-of-a-running-swap.md): Cinder could delete the destination of a running swap
- [K1592](K1592-rotated-log-yields-an-earlier-reason.md): A rotated domain log yields the reason of an earlier run
- [K1600](K1600-disconnect-cut-off-deferred-reads.md): `DISC` cut off the reads that it had passed
- [K1601](K1601-close-is-found-before-its-disconnect.md): A close is found before its `DISC`, and a shared attachment becomes stale
- [K1640](K1640-marker-in-another-directory.md): A holder behind a linked socket had no marker
- [K1641](K1641-reconnect-repeats-a-rejected-write.md): A reconnect repeated a write that an unlock had rejected
- [K1642](K1642-proxy-releases-a-lock-early.md): The end of a proxy released a lock before its promise had ended
- [K1643](K1643-closed-lock-fails-a-write.md): After the close of a holder's handle, a write to another pair fails (open)
- [K1644](K1644-slow-payload-delays-an-unlock.md): The slow payload of an unrelated client delays an unlock (open)
- [K1645](K1645-atomics-ignore-rate-limits.md): Atomic operations ignored the rate limits
- [K1646](K1646-second-lock-hides-a-lost-lock.md): A second lock of a process hid the loss of its first
- [K1647](K1647-new-socket-directory-has-no-markers.md): A restart in a new socket directory forgets the holders of lost locks (open)
- [K1648](K1648-proxy-reset-repeats-a-plain-write.md): QEMU repeated a plain write after a reset of its proxy (partly fixed)
- [K1710](K1710-failover-reorders-waiters.md): A failover reorders the waiters of an application lock (open)
- [K1602](K1602-token-was-saved-before-its-record.md): A crash directly after an attach made the attachment stale
- [K1620](K1620-template-deletion-fences-a-paused-host.md): The deletion of a template fences the paused host of its last clone
- [K1690](K1690-merging-host-kept-the-data-locks.md): A clone waited for the host that had merged its template
- [K1660](K1660-merge-exposes-the-grandparent.md): After `force`, a trimmed extent read as an older snapshot
- [K1661](K1661-half-kept-rollback.md): After `force`, a rolled-back disk read as a snapshot that nobody had chosen
- [K1652](K1652-backup-continued-a-wrong-copy.md): The guide's incremental backup continued a wrong copy
- [K1270](K1270-merges-wait-for-a-resync.md): Deleted snapshots keep their layers while a target is out of sync (open)
- [K1560](K1560-limits-of-the-space-rules.md): Two limits of the rules for space (open)
- [K1670](K1670-force-of-a-spare-that-opens-its-store.md): `force` did not know a spare that was opening its store
- [K1671](K1671-test-of-journals-needs-a-fast-drive.md): The test of journals in a small store needed a fast drive
- [K1672](K1672-benchmark-ends-at-its-first-status.md): The benchmark ended if its first `status` timed out
- [K1740](K1740-write-after-the-close-of-a-lost-handle.md): A write directly after the close of a lost handle takes the other lock (open)
- [K1741](K1741-outdated-command-line.md): After an upgrade, an outdated command line excludes the running VM (open)
- [K1630](K1630-added-pair-ends-a-host.md): A new pair ended a host whose runtime directory was full
- [K1631](K1631-opens-of-a-shared-disk-collapse.md): On saturated processors, opens of one shared disk collapse (open)
- [K1662](K1662-old-host-restored-a-reader-unchecked.md): A host of 0.3.0 accepted `attach --read-only --after` after a write
- [K1663](K1663-second-successor-on-an-old-host.md): With a destination of 0.3.0, a failed migration's successor got a shared disk
- [K1720](K1720-optional-merge-starved.md): A template's merge never ended beside a writer on slow drives
- [K1721](K1721-sibling-deletion-fenced-a-paused-host.md): The deletion of one clone fenced the paused host of another
- [K1722](K1722-unaligned-staging-file.md): A staging file with an unaligned size aborted its target
- [K1730](K1730-failed-destination-on-an-old-host.md): A failed migration's destination on 0.3.0 can get a shared disk (open)
- [K1731, K1732](K1731-small-false-reports.md): Small false reports, and delays (open)
- [K1760](K1760-merge-retry-fenced-its-host.md): The repeated requests of a merge got its healthy host fenced
- [K1770](K1770-repeated-scrubs-accumulate.md): Repeated scrubs with a short timeout never finish (open)
