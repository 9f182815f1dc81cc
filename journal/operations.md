# Changing a running cluster

## One command or many

The first sketch had `volume grow`, `min-copies set`, `target replace`, `monitor replace` and
`host remove`. Each would have left the configuration file wrong, and a restarted node or the next
command reads that file. `config apply` instead compares the file with the view, and commits the
difference as one view. Its cost is that an outdated file asks to undo changes, so each undo is
refused by itself: a volume cannot shrink, a running node cannot move, a running host is not removed,
and a lower `min_copies` needs a flag.

A command that timed out could still be executed later, by a leader that was paused with the request
in its socket: a `drain` after its `undrain`. I noticed it while writing the simulator's episode, which
needs to know when a change is settled. Requests now name `operator_revision`, and every command
increments it, even one without a change.

## min_copies = 2

| option | why not |
|---|---|
| The monitors refuse to exclude a target | A dead primary could not be replaced, so reads stop too. Catch-up exists only for a target that is out of sync |
| The primary commits nothing alone | A resync copies only committed data, and a new primary must commit its log before it serves |
| Pause the shard's input | Simple, but reads stop, and hosts report the primary as unreachable |
| **The store commits; the service sees an older position** | Chosen |

Every acknowledgement, lock hand-off and fence already waits for `get_committed_position()`, so
holding that one value back covers them all, and hosts keep their writes for a resend (I13). Two
additions were needed. A direct read could have fetched a withheld write from the store, so it waits.
And the monitors count the state as an outage, so no timeout fences a host that cannot write back.

Wrong guess: I expected all reads to continue, and the first test hung on one. The reading host needed
a map block that another host held exclusively, and a release needs a commit. That is inherent (I9).

Known gap: a primary that starts alone cannot tell which of its recovered records have one copy. A
direct write among them is readable before it is acknowledged. That later broke
linearizability in a long fault run, and is fixed (bugs/shard.md).

## Drain

Moving only the primaries would keep two copies until the target stops. But switching off an in-sync
backup stalls commits for `target_timeout`, 700 ms, so a drained target also leaves the in-sync sets.
It does so only after it is the primary of no shard; otherwise each target could be the only copy of
some shards. Both steps are the existing requests (`hand_over`, `exclude_peer`), so the failover model
is unchanged. The numbers are in docs/operations.md.

## Addresses

Option 1: a target announces its address, and the newest process wins. Then a second process started
by mistake displaces the running one. The registry did exactly that for any new process, and now
keeps the one that it still hears. Option 2, chosen: the view holds the address, the address is the
identity, and only an operator changes it.

A replaced monitor is more dangerous than an old disk, because its marker still vouches for it. I
worked out these rules by hand; the Spin models do not cover them.

| rule | without it |
|---|---|
| Monitors accept a peer only from the view's address, one change at a time | The old and the new machine both vote |
| No lease for a member whose view predates the change; the member drops the old monitor's grant | {old, A} renews a lease that {new, B} reports as over |
| A monitor assumes that it granted every lease when it recovers, not only when it starts | The new machine may have been started long before the old one's last grant |
| A target moves only while it is out of sync, or with a flag | Moving back to an earlier machine would let its marker prove an outdated store |

These rules missed a monitor that moves back to an earlier machine (`review.md`).

The simulator found one bug (1 of the first 1,000 seeds): a monitor restored from an old disk had
outdated addresses for both peers, refused them, and waited for ever. A waiting monitor now also
accepts the configured addresses, and counts a report only from the address in the newest view.

Seed 4975 then showed a limit: a host that is cut off while all three monitors move knows no address
that works. That is documented, and the simulator now leaves some monitors where they are. Thinking it
through exposed a bug that no seed had hit: with five monitors, one that missed a change refuses the
moved monitor, and only the leader sends views, so it never follows if that one leads. Every monitor
now passes on the committed addresses.

## Events

Followers could record the events of each view that they learn, but they can skip views, and a restart
of the cluster loses everything. The view itself now keeps the newest 32 KiB. Members do not receive
them. The leader's own record is preferred while it exists, because it has the time of the commit.

## Journals in check

A host keeps its journal ring pinned, so another host cannot read it. The primary of the metadata
shard runs the real replay with a storage that drops writes. That also verifies the version chain.

## Store growth

Erasing and resyncing needs no code, but leaves one copy for the whole transfer. In place, the only
obstacle was that the checkpoint roots, whose size depends on the segment count, were packed. They
already occupied a whole segment, so spreading them over it gives room at no cost in capacity.
Growth while the store is open would have to resize tables that several threads read; a restart
costs one hand-over.

## Raising min_copies

A primary learns of the raise only with the view, so one that was alone and cut off from the monitors
kept acknowledging single copies after `config apply` had returned. Waiting for every primary's report
would close that, but a flush could still succeed for data that was written back earlier with one
copy. The raise is now refused unless every shard has two in-sync targets. It would only have stopped
all writes, and with both in sync there is nothing to wait for: a primary continues alone only under a
later view, which has the new value.
