# Membership

The rules in detail, as of commit b27939a7. [The manual](../../docs/README.md) describes the current product.

An odd number of monitors, usually three or five, agree on the **view**: each host's state and epoch, and each shard's
primary, in-sync targets and epoch. They also grant leases and decide who has failed. They are on
the data path only while a shard has [one copy](#the-floor). The code is in `src/monitor/` and `src/cluster/`.

## Consensus

The whole view is replicated, so there is no log and no snapshot. Each monitor sends its durable
state (term, vote, accepted view version, commit) to the others on every change and every 50 ms.

| step | rule |
|---|---|
| pre-vote | A monitor campaigns only if a majority has no leader, an idle disk and no newer view. |
| election | One vote per term, for a candidate whose accepted (term, version) is at least the voter's. After a failed election the delay before the next one doubles, from 150 ms to between 1.2 and 2.4 s. |
| commit | The leader has one proposal at a time. It is committed once a majority has it on disk. |
| publication | Every monitor pushes a committed view to its members, as the host entries that changed. A follower also sends it to a monitor that hears no leader, whose view may have a wrong address for it. |
| resignation | A leader resigns after 400 ms without a majority, or when its disk stalls. |

## Leases

Hosts and targets send a heartbeat to every monitor each `heartbeat_interval`, from a thread of
their own. A member holds a lease while a majority has answered a heartbeat that it sent less than
`lease_timeout` ago. Every monitor answers by itself and without its disk, so the loss of one, the
leader included, interrupts no lease.

- A host's lease belongs to one epoch of one process. A monitor that has accepted `fencing` stops
  renewing it. The leader counts a monitor's "lease over" only if that monitor has accepted a view
  of the leader's term.
- A grant lasts for the least of the member's `lease_timeout`, the monitor's, and a bound in the
  view that never decreases. A restarted monitor assumes that it granted each host that bound, or the
  `lease_timeout` of that host's process if the view has it and it is less. Nodes with different settings are therefore safe.
- A monitor waits 12.5% longer than it granted. Clock rates may be off by 5% in either direction.
  The wall clock is not used.
- A process uses no view until a majority of the monitors has accepted nothing newer, so after a
  restart it never acts on an older view than before.
- While a monitor is silent, a member also tries a new connection every `heartbeat_interval`, so it does not wait for TCP's retransmission
  backoff. It backs off if the monitor's machine acknowledges its heartbeats, because that monitor is only slow. A cut fences nobody if it is at least three intervals shorter than `fence_timeout`.
- Heartbeats stop while a data thread has run nothing for `lease_timeout`.
- Heartbeats carry all reports and requests. If a member cannot reach the leader, the other monitors
  relay them.

## Hosts

A host joins by name. A new process first has its predecessor fenced. A second live process with the
same name waits, and `status` warns about it.

| `active` becomes | when |
|---|---|
| `stopped` | The host leaves cleanly, also before it has learned of that epoch. |
| `fencing` | An operator runs `fencevol host fence`. |
| `fencing` | A new process has its name, and the old one has disconnected or is silent for `lease_timeout`. |
| `fencing` | It is silent for `fence_timeout`, and a lock request, an open or a reclaim waits for it. |
| `fencing` | It is silent for `idle_fence_timeout`. |
| `fencing` | The host has ended the epoch under a view that the monitors have lost. |
| `fencing` | An override has led to a [rollback](../../docs/guide/disaster-recovery.md#force-a-node). |
| `fencing` | A primary reports that it has made no progress for `fence_timeout`. If one of its connections is silent while it holds a lease and reaches each primary's target on some shard, which means packet loss, the limit is `stall_timeout`. |

Many late hosts mean a slow cluster. Each host reports the longest time that one of its threads has waited to run in the last 5 to 10 s.
If at least two hosts, and an eighth of all, report a fifth of `fence_timeout` or more, then `fence_timeout` grows by eight times the delay that
so many have reached, up to `idle_fence_timeout`. That does not apply to a process that has closed its connections.

Silence is what a majority of the monitors observes; a monitor that was itself paused starts
counting anew. The three timeouts run only while every shard serves and awaits no hand-over, and while some
host holds a lease without interruption. Stalled commits stop only the last one. A primary that most hosts cannot reach stops all
three, until hosts have waited there for a total of `stall_timeout`. An outage of the shards of `fence_timeout` or more restarts
them. A shorter one, such as a failover, excuses only a host that made no progress. The leader also
watches the shards while its last proposal is uncommitted, and counts a pause of its own as an outage.

`fencing` becomes `fenced`, and the epoch is incremented, once the serving primary of every shard
has committed its fence record, and the lease is over or the host has confirmed. Fencing therefore
cannot finish while a shard has no primary. A confirmation does not count while the host has
[promised](clients.md#lock-loss) its lease to the holder of an application lock.

## Targets

A request names the shard's revision and is void at any other. The monitors act only on the newest
process of an in-sync target that receives the answers of a majority, and whose log reaches the
shard's [floor](#the-floor).

| situation | decision |
|---|---|
| A target asks to exclude a peer that has disconnected from a majority, is silent for `target_timeout`, or is behind. | Granted at once. |
| It asks to exclude a peer that the monitors hear. | Decided when the peer also asks, or after 2.5 heartbeat intervals. Kept is the one with a lease, then with a disk that does not stall, then the one that has answered most hosts within a quarter of `target_timeout`. On a tie the requester is kept; if both ask, the one that is in sync for more shards, then the primary of more shards. |
| It asks because of silence, but still hears that peer on another shard. | Decided only after 9 times `target_timeout`, while the link reconnects. Lost packets can silence one TCP connection for seconds. |
| The target that was kept is silent for `target_timeout`, and has not been seen serving alone. | A new shard epoch makes the [floor](#the-floor) final. If the excluded process reaches it on every shard, it is in sync again, and is promoted. |
| Both disks stall. | Nobody is excluded, until `target_timeout` after one has recovered. |
| The primary is silent to the monitors, has restarted and does not serve, or alone has a stalled disk, for `target_timeout`. | The proven backup is promoted. |
| Most hosts cannot reach the primary, and do reach the backup's target. | The backup is promoted. Shards return after 5 s at the earliest, doubling to 60 s on repetition. |
| The primary asks to hand over. | Granted if the peer is healthy, no host is `fencing`, and every active host holds a lease. The hosts are ignored if the primary is drained or has lost its store, and the shard has fewer than `min_copies` copies, because no fence could end. |

### The floor

A shard's **floor** is a log position that every in-sync target must reach. It is what exposes an old
copy of a disk that has no peer to be compared with.

| in-sync targets | the floor |
|---|---|
| One | Is exact. The primary sends each durable position to every monitor, and commits it once a majority has synced it. No leader takes part. A monitor refuses the positions of a shard epoch that has ended. |
| Two | Follows every 5 s, with every view, and when a primary is lost. While no running target is proven current, it follows at once what any host or replica has seen committed. |

A saved write with one copy therefore also waits for a round trip to the monitors and for their disks, so
give the monitors SSDs. At 150,000 ops/s it raised the median from 1.4 to 3.3 ms ([method](../exact-floor.md#where-the-position-is-kept)).
The only in-sync target, restarted without [proof](replication.md#restarts-and-old-disks) of its disk,
serves under these conditions:

| situation | it serves once |
|---|---|
| Always | A majority of the monitors has ended the previous shard epoch, and each of its logs reaches the floor. |
| No committed view shows that it has served since its peer's exclusion, or since a cold start | That peer has reported too, since it may have taken part in commits beyond the floor. If its log is longer, it is in sync again, unless a known commit shows that the restarted disk is stale; that [needs an operator](../../docs/guide/troubleshooting.md#a-node-waits). |
| The same, and the peer has a blank or old disk | Every active host has reported the commits that it has seen. |

## Identities and reconfiguration

The view also holds `volume_size`, `min_copies`, each target's drain flag, and the address of every
monitor and target. An operator's change names the view's `operator_revision` and increments it, so a
delayed request cannot undo a later command.

The primary of the metadata shard records `volume_size`, `min_copies` and the held hosts in its log. A command
that changes one of them, or fences a host that is not active, returns only once that record is committed.
While the shard does not serve, the change takes effect but the command times out; repeat it.

| rule | reason |
|---|---|
| A monitor accepts a target or a peer only from the address in its accepted view, unless the target has a newer view or a cold start waits for it. | Two machines of one node would keep [superseding](#generations) each other. |
| A target at another address than the view's, or than in the monitor's file, ends a cold start only if `config apply` has named that address. The file does not count once that monitor's process has had a confirmed view; against a blank store, a confirmed view with the file's address. | It may be a former machine, whose logs lack what would show that the view is old. |
| A second process is refused until the first has closed its connection or been silent for `lease_timeout`. For a target, `target_timeout` must have passed too. | It would displace a working node, which would then be refused itself. |
| Of two machines that run as one target, a monitor prefers the one at the address that both its view and its file have, then the one that its view names. | A restarted monitor may hear the other one first. |
| A waiting monitor also accepts its peers' configured addresses. | The view on an old disk is outdated. |
| A cold start puts the addresses at which the monitors have heard each other into the view, if the view's would give no majority. | `config apply` needs a quorum. |
| A monitor that has moved announces its address each second to every monitor, target and host that it does not hear. | A node that was cut off while all monitors moved knows no address that works. |
| `min_copies` is raised only while every shard has that many in-sync targets. | Every primary then already waits for them, and continues alone only under a later view. |
| No timeout fences a host while a shard has fewer in-sync targets than `min_copies`. | The host cannot write back. |

### Added monitors

| rule | reason |
|---|---|
| A view adds one monitor, and each monitor counts majorities by its accepted view. | The majorities of consecutive views intersect. |
| Each grant and each reply to a floor lists the sender's number of monitors. A member needs a majority of some listed number, among the answers that list no more. | The member's view or file may be old. |
| The next monitor is added only after `lease_timeout`, plus the margin for drift. | A lease from two of three monitors intersects no majority of five. |
| A new monitor recovers as with an empty disk, from monitors that have stored its addition. | It then has every floor that a smaller majority has synced. |
| The metadata shard's log records the addition. | Disks from before it would otherwise start a smaller cluster. |

## Monitor disks

`monitor.state` in the data directory has two slots of 2 MiB. A state counts once it has been written to one
and then to the other, so one damaged or unreadable slot loses nothing. A slot is the
magic `FNVOLMON`, a CRC32C, the format version and the payload size, followed by the cluster id, the
monitor's name, the monitor count, a sequence, a random write id, the generations, the term, the vote and the view.
The last 4 KiB of each slot are a slot of their own, with the same header, the cluster id, a sequence and the
exact floors; these two are written alternately. `monitor.marker` in the runtime directory identifies the last
write of both kinds. If an I/O error hides the state or a slot of the floors, the disk counts as lost. A monitor whose disk is
unreadable, or looks empty or old, repeats its reads every 200 ms until it finds an intact state or has recovered from the others. A start writes again what it has read,
since a failed write can leave data that is only in a cache. The format version is 5; versions 2 to 4 are read.

A monitor neither votes nor grants leases until its state is proven current:

| start | proof |
|---|---|
| Process restart | The marker matches the disk. |
| Reboot, or an empty, old, corrupt or foreign disk | It adopts the newest state of all other monitors, provided that a majority of the disks is not known to be lost. Unless a majority of the monitors is current, it first listens for `lease_timeout`, and waits if a host or target has a newer view. A foreign state is kept as `monitor.state.foreign.ID`. It overwrites a state with a later cold start than a majority that is in service. With five monitors, three current ones suffice. |
| Another machine or disk has been used for this monitor | The same as after a reboot. |
| After `format` | None if it takes part from the first view on. If a peer already has a later view, the same as after a reboot. |

Without proof it waits, and `fencevol status` says for what. An empty directory never starts a
cluster; only `fencevol format` does.

### Cold starts

A monitor that recovers without a majority of current monitors, or is forced, makes a **cold start**: every disk
that it has heard from may be an old copy. The monitors then change nothing, not even for `config apply` or `host fence`, and renew no host's lease, until
**every target** has reported its logs, also an excluded or drained one. A blank store counts as a report, but each shard needs an in-sync log
that reaches its [floor](#the-floor). Monitors whose view has never served also make a cold start once a log shows that the cluster has.

| the logs show | result |
|---|---|
| No shard epoch, host epoch, exclusion or operator's change that the view lacks | The view is confirmed. Every target that does not serve proves its disk again, as after a reboot. |
| One of those | `the monitors' state is old`. Put the current disks back, together or one at a time, or force the target that is named. It has the newest logs, and the override restores the operator's changes from them. |
| An epoch that the view's history has not issued, in a log that lacks the epoch of the view's floor | `from another history`. Only the wall clock has ordered the two, so no target is named. Stop the one that has not served last, and force the other. |

If a target will not return, `fencevol force` of the other one ends the wait. That discards nothing unless the
monitors' disks, or that target's, really are old.

A disk that is absent may hold the terms and epochs of lost views, so every cold start skips them. The next term, and each
host's and shard's next epoch, is at least `epoch_floor` of `status --json`. That is the wall time in microseconds, or the
previous floor if that is more, plus 1,000,000 and a random offset. Its range is 1,000,000,
or a sixteenth of the microseconds by which the clock is behind the previous floor.

A host or target that was paused or cut off meanwhile may hold a view that the monitors have lost. Views are therefore
ordered by their cold start first, and then by version. A host gets no lease until it has adopted a view of the monitors' cold
start, and a target accepts no view of another cold start from its peer. If the clock was set back, an abandoned view or log can have
the higher numbers. Monitors that are in service then raise their own above them, and the node catches up.

### Histories

Restored or reformatted monitors can repeat any number, so the logs carry random ids too.

| Evidence | Written | Effect |
|---|---|---|
| Epoch id | By each primary, in its first record. Every position in a marker, floor, report or reply has it | Logs with the same epoch and different ids have nothing in common from that epoch on, and neither reaches the other's positions |
| Volume id | In the view that starts the first primary, and from there in each primary's first record | A store with another id is neither used nor overwritten, and `status` warns. To use it, restore its monitors, or format the monitors again and force it |
| View id | In each primary's first record, and by every shard after an exclusion from any shard, or a move | A cold start refuses an older view |

A volume that was upgraded from 0.2.0 also accepts logs without a volume id.

### Moved targets

Under old monitor disks, the former machine of a target could confirm a view from before its move to another address. Each host therefore keeps
the view id of the last move in the file `last-move` of its `data_directory`: a version, a CRC32C, the volume id and the view id. A missing or damaged file counts as no move.

| Situation | What waits | Until |
|---|---|---|
| A moved target is the only one in sync | Its acknowledgements | Its peer's log, or more than half of the hosts, have recorded the move |
| After a cold start | The join of any host, and the move of a target that is not running. Active hosts continue | Half of the hosts run, or all that have ever joined |

The hosts are those of the leader's file and of the view, except removed ones. Hosts that have left an idle [pair](../../docs/guide/pairs.md) join it again for these waits. If one of them knows of a later move, `the monitors' state is old`.
`config apply --accept-data-loss` and `force` of a target end both waits.

### Generations

A marker vouches only for its own machine. A monitor that starts without proof therefore takes a new
**generation**, which supersedes every disk that was used for it earlier. Safety depends on no address.

| rule | reason |
|---|---|
| A report counts for a recovery only once its sender has recorded the new generation on its disk. | Every majority with an earlier generation then includes a monitor that knows better. |
| Each consensus message and each answer to a heartbeat lists the generations that its sender knows. A vote, an acceptance, a report or a grant counts only if no other one shows it to be superseded. | The old and the new machine must not form two majorities. |
| A monitor that has recovered assumes that it has just granted every lease. | Its predecessor may have. |
| A monitor that learns that it is superseded recovers under a newer generation. | Its disk lacks its successor's votes. |

A target's generation is in the view, with the random id in its machine's `boot.marker`. The leader
increments it whenever it hears another id, and voids the requests for that target's shards. A target
acts only on views that name its id, and a proof of its disk holds for one generation.

## Overrides

[Failures](../../docs/guide/troubleshooting.md#a-node-waits) lists what a node can wait for, and the remedies.
`fencevol force NODE --accept-data-loss` overrides the wait. A monitor then takes the newest view on
its disk, from another monitor, or from a running host or target. Without any, it takes the first view of its configuration, provided
that a running target has a log; the logs then expose that view as old. A target becomes the primary and
the only in-sync copy of every shard that does not serve. Saved writes are lost if that state is in
fact old. Shards for which a running in-sync target has a newer log that reaches the committed floor are
left out if any other shard is forced. They resume by themselves unless one of them is an old copy too.
Forcing the in-sync target then keeps its newer logs, whereas repeating the first command discards them.
While the view may be old, `force` leaves out every shard of which the running peer has the newer log, and fails if that is all of them.
If it has left some out, it says so, and `status` names the peer. It gives the view the address of the forced process.
[Overrides](../../docs/guide/disaster-recovery.md#force-a-node) describes what follows.

## Measured times

A local cluster of 3 monitors, 2 targets and 64 idle hosts with default timeouts, on one 32-core
machine with a load average of about 40 from other work. Times come from `fencevol events --json`
and the logs of an earlier version, without generations; [failures](../figures/faults.md#measured-stalls) has
the current stalls.

| from | to | runs |
|---|---|---|
| start of a host process | active | median 29 ms, longest 75 ms, of 64 |
| `fencing` of a live host | `fenced` | 8 to 12 ms |
| SIGKILL of the leader | new leader | 24, 32, 73 ms |
| SIGSTOP of the leader | new leader | 414, 434, 437 ms |
| SIGKILL of a target | failover committed | 36, 39, 48 ms |
| SIGSTOP of a target | failover committed | 664, 697, 729 ms |

The leader used 0.055 cores and 16 MiB.

The loss of a monitor does not delay I/O. Under `fencevol-bench run fleet --rate 30000 --working-set 512M
--first-write-rate 200` on 64 hosts, with the stores in memory and real-time priority, the leader and a
follower were each killed three times and stopped three times, for 3 s. The longest request of that run
took 27 ms, and the longest in the 10 s before the first fault 22 ms.

## Limits

- 4,096 host names over the life of a cluster; the monitors accept names and addresses of at most 200 bytes, and the configuration names of 63.
- Monitors are [added](#added-monitors) only to three or more, and only with one pair. None can be removed.
- Each commit is on both targets, or on one target and a majority of the monitors. It is lost without notice only
  if all of those disks are rolled back together, and no running host has seen it. With two copies, a
  [last batch](store.md#recovery) in which two or more blocks have wrong bytes other than zeros cannot be told from a torn one after a reboot. If the peer's disk is lost in the same power
  cut, the target serves only if every host is still running and has not seen that batch; otherwise it waits for `force`.
- Monitors need a round trip below about 250 ms, among themselves and to members, with the default
  `lease_timeout`.
- The view keeps the newest 32 KiB of events. Older ones are in the memory and the log of the monitor
  that was the leader.

## Tests

| command | what it checks |
|---|---|
| `build/tests/membership_test` | The policy, leases, recovery, 1,024 hosts, and 200 seeds of random faults (`FENCEVOL_SEED_COUNT`, `FENCEVOL_FIRST_SEED`). |
| `models/check models/replacement.pml` | Two machines for one monitor, and five variants that must fail. |
| `models/check models/voters.pml` | Three monitors grow to five under leases and floors, and four variants that must fail. |
| `models/check models/spares.pml` | One spare for two pairs, and six variants that must fail. |
| `models/check models/floor.pml` | Old disks on any nodes, the floor, cold starts, operators' changes and the withdrawal of an arbitration, and thirteen variants that must fail. |
| `models/check models/tail_floor.pml` | The floor of a tail that blocks `StartEpoch`, and two variants that must fail. |
| `models/check models/final_floor.pml` | A withdrawn arbitration makes the floor final, and three variants that must fail. |
| `models/check models/history.pml` | Logged views, moves, ids and the confirmation of an override, each alone, and seven variants that must fail. |
| `models/check models/leases.pml` | Leases with fencing, exhaustively with Spin, and seven variants that each lack one rule and must fail. |

## Protocol

The spare takes over the target's index in the view, as a [moved target](#moved-targets) with an empty disk would.

| Risk | Rule |
|---|---|
| Two pairs assign one spare | It syncs one claim to `spare-claim` before it sends it, and keeps it until the pair's `operator_revision` has changed. A grant and a refusal both change that |
| The failed target has the newest commits | Its exclusion is confirmed on every shard: the peer has served without it |
| A pending `add_peer` admits the blank spare | The replacement raises the target's generation and every shard's revision |
| The failed target returns during a cold start, which checks no addresses | Heartbeats carry the name, and a spare's `replacement_count` |
| The monitors' disks are from before the replacement | The peer's logs and the hosts record the move. `force` adopts the name of a running spare |

`models/spares.pml` checks the first four.
