// Replication of one shard on two targets: commit, exclusion, hand-over, rejoin and restarts.
//
// Checked: a committed record is never replaced, and every new primary holds all of them (P1).
//
// A log is the sequence of its records' epochs. The monitors grant any request of the current
// revision, however old and whatever they think of the peer. Targets adopt views late. One disk may
// be replaced by an old copy, with or without a reboot. A resync is one step here; resync.pml
// models its blocks. An unproven restart is compared with the newest commit; floor.pml checks that
// the floor and the peer's log provide it.
//
// variant: COMMIT_WITHOUT_PEER     the primary does not wait for its backup (I12)
// variant: PROMOTE_OUT_OF_SYNC     a target that is not in sync may take over (I12)
// variant: ACKNOWLEDGE_OLD_EPOCH   a session outlives the adoption of a newer epoch (I12)
// variant: DROP_UNSETTLED_JOINER   the primary stops waiting before a view settles add_peer (I15)
// variant: TRUST_ANY_DISK          a restarted target counts as proven (I16)
// variant: OBSOLETE_FIRST_VIEW     a restarted target may begin with an obsolete view (I16)

#define MAX_LENGTH 2
#define MAX_REVISION 3
#define MAX_RESTARTS 2
#define NONE 255

mtype = { proven, unproven, stale, restart_primary, restart_unproven, exclude, add, hand_over };

typedef View { byte epoch; bit primary; byte incarnation; bool in_sync[2] };
typedef Log { byte length; byte epochs[MAX_LENGTH + 1] };  // epochs[0] is always 0.

typedef Target {
  byte incarnation;
  byte revision;  // Of the adopted view.
  mtype disk;
  byte durable_length;
  bool has_marker;
  byte marker_length;
  byte marker_epoch;
  bool is_primary;
  byte start_length;  // Of the log when the epoch began.
  byte committed_length;
  byte acknowledged_length;
  bool has_session;
  bool is_peer_required;
  mtype request;
  byte request_revision;
  byte request_incarnation  // Of the process that the request would make the primary.
};

View views[MAX_REVISION + 1];
byte revision;
Target targets[2];
Log logs[2];
Log committed;
Log snapshot;  // Of target 0 or 1, as snapshot_target says.
byte snapshot_target = NONE;
byte restart_count;
byte host_epoch;  // Every host ignores the commits of older epochs.

bit self;
byte index;

#define peer (1 - self)
#define own targets[self]
#define view_of(t) views[targets[t].revision]
#define last_epoch(t) logs[t].epochs[logs[t].length]
#define contains(t, at, epoch) (logs[t].length >= (at) && logs[t].epochs[at] == (epoch))
#define is_not_behind(a, b) (last_epoch(a) > last_epoch(b) || \
                             (last_epoch(a) == last_epoch(b) && logs[a].length >= logs[b].length))
#define is_recovering(t) (!targets[t].is_primary && view_of(t).in_sync[t])
#define is_serving(t) (targets[t].is_primary && targets[t].committed_length > targets[t].start_length)
#define shares_revision (targets[0].revision == targets[1].revision)

inline copy_log(destination, source, count) {
  destination.length = count;
  for (index : 1 .. MAX_LENGTH) {
    destination.epochs[index] = (index <= destination.length -> source.epochs[index] : 0)
  }
}

inline write_marker(t, at) {
  targets[t].has_marker = true;
  targets[t].marker_length = at;
  targets[t].marker_epoch = logs[t].epochs[at]
}

inline prove_disk(t) {
  targets[t].disk = proven;
  write_marker(t, targets[t].durable_length)
}

inline end_primary(t) {
  targets[t].is_primary = false;
  targets[t].start_length = 0;
  targets[t].committed_length = 0;
  targets[t].acknowledged_length = 0;
  targets[t].is_peer_required = false;
  targets[t].has_session = false
}

inline adopt_view(t, next) {
  if
  :: views[next].epoch != view_of(t).epoch ->
#ifndef ACKNOWLEDGE_OLD_EPOCH
     targets[1 - t].has_session = false;
#endif
     end_primary(t)
  :: else
  fi;
  targets[t].revision = next;
  if
  :: view_of(t).primary == t && view_of(t).incarnation == targets[t].incarnation ->
     if
     :: !targets[t].is_primary ->
        targets[t].is_primary = true;
        targets[t].start_length = logs[t].length;
        prove_disk(t)
     :: else
     fi;
     targets[t].has_session = targets[t].has_session &&
                              (view_of(t).in_sync[1 - t] || !targets[t].is_peer_required);
     targets[t].is_peer_required = view_of(t).in_sync[1 - t]
  :: else
  fi
}

inline send_request(kind, named_incarnation) {
  own.request = kind;
  own.request_revision = own.revision;
  own.request_incarnation = named_incarnation
}

inline start_epoch(t) {
  views[revision].epoch++;
  views[revision].primary = t;
  views[revision].incarnation = own.request_incarnation;
  // The named process, if it still runs, will commit its whole log.
  assert(targets[t].incarnation != own.request_incarnation ||
         contains(t, committed.length, committed.epochs[committed.length]))
}

inline grant_request() {
  revision++;
  views[revision].epoch = views[revision - 1].epoch;
  views[revision].primary = views[revision - 1].primary;
  views[revision].incarnation = views[revision - 1].incarnation;
  views[revision].in_sync[self] = true;
  views[revision].in_sync[peer] =
      own.request == add || (views[revision - 1].in_sync[peer] &&
                             own.request != exclude && own.request != restart_unproven);
  if
  :: own.request == hand_over -> start_epoch(peer)
  :: own.request != hand_over && own.request != add &&
     (views[revision].primary != self || views[revision].incarnation != own.request_incarnation) ->
     start_epoch(self)
  :: else
  fi;
  host_epoch = (own.request == restart_unproven -> views[revision].epoch : host_epoch);
  for (index : 0 .. 1) {
    targets[index].request = 0;
    targets[index].request_revision = 0;
    targets[index].request_incarnation = 0
  }
}

inline restart_process() {
  restart_count++;
  own.incarnation++;
  end_primary(self);
  targets[peer].has_session = false;
  copy_log(logs[self], logs[self], own.durable_length);
  if
  :: snapshot_target == self ->
     copy_log(logs[self], snapshot, snapshot.length);
     own.durable_length = snapshot.length
  :: true
  fi;
  if
  :: own.has_marker = false  // A reboot.
  :: true
  fi;
#ifdef TRUST_ANY_DISK
  own.disk = proven;
#else
  own.disk = (!own.has_marker -> unproven :
              (contains(self, own.marker_length, own.marker_epoch) -> proven : stale));
#endif
#ifdef OBSOLETE_FIRST_VIEW
  select (index : 0 .. revision);
  own.revision = (views[index].epoch >= last_epoch(self) -> index : revision);
#else
  own.revision = revision;
#endif
  adopt_view(self, own.revision)
}

inline commit_record() {
  own.committed_length++;
  if
  :: own.committed_length > own.marker_length -> write_marker(self, own.committed_length)
  :: else
  fi;
  if
  :: view_of(self).epoch < host_epoch
  :: view_of(self).epoch >= host_epoch && own.committed_length > committed.length ->
     copy_log(committed, logs[self], own.committed_length)
  :: else -> assert(committed.epochs[own.committed_length] == logs[self].epochs[own.committed_length])
  fi
}

#ifdef COMMIT_WITHOUT_PEER
#define is_acknowledged true
#else
#define is_acknowledged (!own.is_peer_required || own.acknowledged_length > own.committed_length)
#endif

#ifdef PROMOTE_OUT_OF_SYNC
#define may_take_over (!own.is_primary)
#else
#define may_take_over is_recovering(self)
#endif

#define can_connect (own.is_primary && !own.has_session && targets[peer].revision >= own.revision && \
                     view_of(peer).epoch == view_of(self).epoch)

inline take_step() {
  if
  // The monitors.
  :: own.request != 0 && own.request_revision == revision && revision < MAX_REVISION &&
     (own.request != restart_unproven || targets[self].incarnation != own.request_incarnation ||
      contains(self, committed.length, committed.epochs[committed.length])) -> grant_request()
  :: own.revision < revision ->
     select (index : own.revision + 1 .. revision);
     adopt_view(self, index)

  // The primary.
  :: own.is_primary && logs[self].length < MAX_LENGTH ->
     logs[self].length++;
     last_epoch(self) = view_of(self).epoch
  :: own.durable_length < logs[self].length -> own.durable_length++
  :: own.has_session && logs[peer].length < logs[self].length ->
     copy_log(logs[peer], logs[self], logs[peer].length + 1);
     targets[peer].durable_length = logs[peer].length
  :: own.has_session && targets[peer].durable_length > own.acknowledged_length ->
     own.acknowledged_length = targets[peer].durable_length;
     own.is_peer_required = true;
     write_marker(peer, own.acknowledged_length)
  :: own.is_primary && own.durable_length > own.committed_length && is_acknowledged -> commit_record()
  :: can_connect && own.is_peer_required && contains(self, logs[peer].length, last_epoch(peer)) &&
     logs[peer].length >= own.start_length && targets[peer].durable_length >= own.committed_length ->
     own.has_session = true;
     own.acknowledged_length = 0;
     if
     :: targets[peer].disk != proven -> prove_disk(peer)
     :: else
     fi
  :: can_connect && is_serving(self) && !own.is_peer_required && !view_of(peer).in_sync[peer] ->
     copy_log(logs[peer], logs[self], own.committed_length);
     targets[peer].durable_length = own.committed_length;
     prove_disk(peer);
     own.acknowledged_length = 0;
     own.has_session = true
  :: own.is_peer_required && !view_of(self).in_sync[peer] &&
     own.acknowledged_length >= own.committed_length -> send_request(add, own.incarnation)
  :: own.is_peer_required -> send_request(exclude, own.incarnation)
  :: is_serving(self) && own.has_session && view_of(self).in_sync[peer] ->
     send_request(hand_over, targets[peer].incarnation)
#ifdef DROP_UNSETTLED_JOINER
  :: own.is_peer_required && !view_of(self).in_sync[peer] -> own.is_peer_required = false
#endif

  // A target without a session.
  :: is_recovering(self) && own.disk != proven && shares_revision && view_of(self).in_sync[peer] &&
     is_not_behind(self, peer) &&
     (targets[peer].disk == proven || (own.disk == unproven && targets[peer].disk == unproven)) ->
     prove_disk(self)
  :: may_take_over && own.disk == proven && view_of(self).in_sync[peer] ->
     send_request(exclude, own.incarnation)
  :: is_recovering(self) && own.disk == proven && view_of(self).primary == self ->
     send_request(restart_primary, own.incarnation)
  :: is_recovering(self) && own.disk == unproven &&
     (!view_of(self).in_sync[peer] || (shares_revision && targets[peer].disk == stale)) ->
     send_request(restart_unproven, own.incarnation)

  // Faults.
  :: own.has_session -> own.has_session = false
  :: snapshot_target == NONE ->
     snapshot_target = self;
     copy_log(snapshot, logs[self], own.durable_length)
  :: restart_count < MAX_RESTARTS -> restart_process()
  :: else
  fi
}

init {
  atomic {
    views[0].epoch = 1;
    views[0].incarnation = 1;
    for (index : 0 .. 1) {
      views[0].in_sync[index] = true;
      targets[index].incarnation = 1;
      prove_disk(index)
    }
    adopt_view(0, 0)
  }
  do
  :: atomic {
       if
       :: self = 0
       :: self = 1
       fi;
       take_step();
       self = 0;
       index = 0
     }
  od
}
