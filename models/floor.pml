// Old disks on targets and monitors (I22): the exact floor of a shard with one copy, and cold starts.
//
// Checked: whoever commits a record holds every earlier commit (P1, P2), and follows every command
// that has returned (O23); no record gets the position of another one on a disk that may return.
//
// Any nodes may reboot together, each with its current disk, a copy from one earlier instant or an
// empty one. The only restriction is that some disk still knows the newest commit. A target's
// machine may also be replaced while its process runs on as `zombie`. A view or a floor is accepted
// in one step: by monitors 1 and 2 before the fault, and by 0 and 2 after it.
// Targets adopt views late. Log shipping and resync are single steps; failover.pml has their details.
//
// variant: COMMIT_BEFORE_FLOOR      a sole copy acknowledges before the monitors have its position
// variant: FLOOR_ON_ONE_MONITOR     one monitor's answer suffices
// variant: ACCEPT_OLD_EPOCH         a monitor records the floor of a replaced primary
// variant: FORGET_FLOOR             a recovering monitor adopts only the view of the others
// variant: CONFIRM_AT_ONCE          an excluded peer is never asked for its log
// variant: IGNORE_ABSENT_TARGET     a cold start waits only for the in-sync targets
// variant: TRUST_OLD_EXCLUSION      after a cold start, only the epoch of an excluded log matters
// variant: KEEP_MARKER_PROOFS       markers remain valid after a cold start
// variant: REUSE_EPOCHS             the epochs after a cold start follow those of its view
// variant: RETURN_BEFORE_RECORD     a command returns once the monitors have committed its setting
// variant: IGNORE_LOGGED_SETTING    a cold start compares only epochs
// variant: CHANGE_UNCONFIRMED_VIEW  a command takes effect during a cold start
// variant: WITHDRAW_IN_SAME_EPOCH   an arbitration is withdrawn before the winner's floor is final

#define MAX_LENGTH 2
#define MAX_VIEW_CHANGES 5

// A position is epoch * 4 + length, so that numbers compare like positions.
#define position_of(log) (log.epochs[log.length] * 4 + log.length)
#define holds_commits(log) (log.length >= committed % 4 && log.epochs[committed % 4] == committed / 4)
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Log { byte length; byte epochs[MAX_LENGTH + 1]; bool has_setting };

// A view is packed into one number, with the version in the highest bits.
#define make_view(version, setting, epoch, primary, is_named, is_alone, is_unconfirmed) \
  ((version) << 9 | (setting) << 7 | (epoch) << 4 | (primary) << 3 | (is_named) << 2 | \
   (is_alone) << 1 | (is_unconfirmed))
#define version_of(v) ((v) >> 9)
#define setting_of(v) ((v) >> 7 & 3)  // Zero, or the command that has raised the settings' revision.
#define epoch_of(v) ((v) >> 4 & 7)
#define primary_of(v) ((v) >> 3 & 1)
#define is_named(v) ((v) >> 2 & 1)
#define is_alone(v) ((v) >> 1 & 1)
#define is_unconfirmed(v) ((v) & 1)

short views[3];
short view;  // The newest of them.
byte floors[3];
bool is_cold;

Log logs[2];
short adopted[2];
bool is_proven[2];
bool is_named_process[2];  // The newest view that named this target named its running process.

Log zombie_log;
byte zombie_epoch;  // Zero if there is none.

short copied_views[3];
byte copied_floors[3];
Log copied_logs[2];
Log empty_log;

byte committed;  // The position of the newest acknowledged record.
bool has_command_returned;
byte former_positions[2];  // Of the disks that the fault has removed.
byte highest_epoch;  // Of any view. One more stands for the unique floor of a cold start.
byte view_change_count;
byte fault_count;

byte self, index, absent, rebooted, merged_floor;

#define peer (1 - self)
#define is_primary(t) (is_named_process[t] && primary_of(adopted[t]) == t && is_named(adopted[t]))
#define is_in_sync(t) (!is_alone(view) || primary_of(view) == t)
// What the majority without `absent` knows.
#define majority_floor max(floors[1 - absent], floors[2])
#define is_commit_known (holds_commits(logs[0]) || holds_commits(logs[1]) || \
                         max(floors[0], max(floors[1], floors[2])) >= committed)

#ifdef ACCEPT_OLD_EPOCH
#define accepts_floor(m, epoch) true
#else
#define accepts_floor(m, epoch) ((epoch) >= epoch_of(views[m]))
#endif

// No host has a lease during a cold start, so none sees an acknowledgement.
#define majority_accepts(epoch) \
  (!is_cold && accepts_floor(1 - absent, epoch) && accepts_floor(2, epoch))

#ifdef CONFIRM_AT_ONCE
#define UNCONFIRMED 0
#else
#define UNCONFIRMED 1
#endif

#ifdef WITHDRAW_IN_SAME_EPOCH
#define is_floor_final true
#else
#define is_floor_final (!is_named(view) && views[1 - absent] == views[2])
#endif

#ifdef IGNORE_ABSENT_TARGET
#define is_covered_by_view(t) (!is_in_sync(t) || position_of(logs[t]) / 4 <= epoch_of(view))
#else
#define is_covered_by_view(t) (position_of(logs[t]) / 4 <= epoch_of(view))
#endif

#ifdef IGNORE_LOGGED_SETTING
#define is_setting_known(t) true
#else
#define is_setting_known(t) (!logs[t].has_setting || setting_of(view) != 0)
#endif

#ifdef REUSE_EPOCHS
#define next_epoch (epoch_of(view) + 1)
#else
#define next_epoch (highest_epoch + 1)
#endif

#define is_on_former_disk(t, log) \
  (former_positions[t] / 4 == position_of(log) / 4 && former_positions[t] >= position_of(log))

inline copy_log(destination, source) {
  destination.has_setting = source.has_setting;
  destination.length = source.length;
  for (index : 1 .. MAX_LENGTH) {
    destination.epochs[index] = source.epochs[index]
  }
}

inline append_record(log, epoch) {
  log.length++;
  log.epochs[log.length] = epoch
}

inline append_as_primary() {
  append_record(logs[self], epoch_of(adopted[self]));
  logs[self].has_setting = logs[self].has_setting || setting_of(adopted[self]) != 0;
  assert(!is_on_former_disk(0, logs[self]) && !is_on_former_disk(1, logs[self]))
}

inline acknowledge_log(log) {
  assert(holds_commits(log));
  has_command_returned = has_command_returned || log.has_setting;
  assert(!has_command_returned || setting_of(view) == 1);
  committed = position_of(log)
}

inline record_floor(position) {
  floors[1 - absent] = max(floors[1 - absent], position);
#ifndef FLOOR_ON_ONE_MONITOR
  floors[2] = max(floors[2], position)
#endif
}

inline commit_alone(sole_log) {
#ifndef COMMIT_BEFORE_FLOOR
  record_floor(position_of(sole_log));
#endif
  acknowledge_log(sole_log)
}

inline commit_view(epoch, primary, named, alone, unconfirmed) {
  view_change_count++;
  view = make_view(version_of(view) + 1, setting_of(view), epoch, primary, named, alone, unconfirmed);
  highest_epoch = max(highest_epoch, epoch_of(view));
  views[1 - absent] = view;
  views[2] = view
}

inline change_setting(command) {
  view = view | (command) << 7;
  commit_view(epoch_of(view), primary_of(view), is_named(view), is_alone(view), is_unconfirmed(view))
}

inline start_epoch() {
  commit_view(next_epoch, self, 1, 1, is_unconfirmed(view) || !is_alone(view) && UNCONFIRMED);
  is_named_process[self] = true;
  adopted[self] = adopted[self] & ~4  // An earlier view named another process.
}

// The leader compares a log with the floor before a majority accepts the view that promotes it.
inline let_peer_commit_alone() {
  if
  :: is_primary(peer) && is_alone(adopted[peer]) && logs[peer].length < MAX_LENGTH &&
     majority_accepts(epoch_of(adopted[peer])) ->
     self = peer;
     append_as_primary();
     commit_alone(logs[self]);
     self = peer
  :: true
  fi
}

// `self` has lost an arbitration. Here that is any unconfirmed exclusion, also of another process.
inline withdraw_arbitration() {
  if
#ifndef WITHDRAW_IN_SAME_EPOCH
  :: is_named(view) -> commit_view(next_epoch, peer, 0, 1, 1)
#endif
  :: is_floor_final -> commit_view(epoch_of(view), peer, is_named(view), 0, 0)
  :: else
  fi
}

// The monitors act on a request of `self`, which has adopted the newest view.
inline change_view() {
  if
  :: is_primary(self) && !is_alone(view) -> commit_view(epoch_of(view), self, 1, 1, UNCONFIRMED)
  :: is_primary(self) && is_unconfirmed(view) ->
     commit_view(epoch_of(view), self, 1, 1, 0);
     record_floor(position_of(logs[self]))
  :: is_primary(self) && is_alone(view) && position_of(logs[self]) == committed ->
     copy_log(logs[peer], logs[self]);
     is_proven[peer] = true;
     commit_view(epoch_of(view), self, 1, 0, 0);
     adopted[self] = adopted[self] & ~3;  // It waits for the joiner until it adopts a view (I15).
     adopted[peer] = view
  :: !is_primary(self) && is_proven[self] ->
     let_peer_commit_alone();
     start_epoch()
  :: !is_proven[self] && !is_alone(view) && position_of(logs[self]) >= position_of(logs[peer]) ->
     is_proven[self] = true;
     start_epoch()
  :: !is_proven[self] && is_alone(view) && is_named(view) ->
     commit_view(next_epoch, self, 0, 1, is_unconfirmed(view))
  :: !is_proven[self] && is_alone(view) && !is_named(view) && views[1 - absent] == views[2] &&
     (!is_unconfirmed(view) || position_of(logs[self]) >= position_of(logs[peer])) ->
     commit_view(epoch_of(view), self, 1, 1, is_unconfirmed(view));
     is_proven[self] = true;
     is_named_process[self] = true
  :: else
  fi
}

inline end_cold_start() {
  is_cold = false;
#ifndef TRUST_OLD_EXCLUSION
  view = view | is_alone(view);
  views[1 - absent] = view;
  views[2] = view;
#endif
#ifndef KEEP_MARKER_PROOFS
  is_proven[0] = is_primary(0) && primary_of(view) == 0;
  is_proven[1] = is_primary(1) && primary_of(view) == 1
#endif
}

inline restart_target(t) {
  if
  :: true  // The process runs on.
  :: true ->
     if
     :: true  // Only the process restarts, and its marker remains.
     :: is_proven[t] = false
     :: copied_views[0] != 0 ->
        if
        :: is_primary(t) && is_alone(adopted[t]) && rebooted == 0 ->
           copy_log(zombie_log, logs[t]);
           zombie_epoch = epoch_of(adopted[t])
        :: true
        fi;
        is_proven[t] = false;
        former_positions[t] = position_of(logs[t]);
        copy_log(logs[t], copied_logs[t])
     :: is_proven[t] = false;
        former_positions[t] = position_of(logs[t]);
        copy_log(logs[t], empty_log)
     fi;
     is_named_process[t] = false;
     adopted[t] = 0
  fi
}

inline reboot_monitor(m) {
  if
  :: true
  :: rebooted = rebooted | 1 << m
  :: rebooted = rebooted | 1 << m;
     views[m] = copied_views[m];  // Empty until a copy is taken.
     floors[m] = copied_floors[m]
  fi
}

inline inject_fault() {
  fault_count++;
  rebooted = 0;
  reboot_monitor(0);
  reboot_monitor(1);
  reboot_monitor(2);
  restart_target(0);
  restart_target(1);
  view = max(views[0], max(views[1], views[2]));
  // Monitors wait for an operator if they have no view, or a running member has a newer one.
  is_commit_known && view != 0 && max(adopted[0], adopted[1]) <= view;
  is_cold = is_cold || (rebooted & rebooted - 1) != 0;
  merged_floor = max(floors[0], max(floors[1], floors[2]));
  for (index : 0 .. 2) {
    if
    :: rebooted >> index & 1 ->
#ifndef FORGET_FLOOR
       floors[index] = merged_floor;
#endif
       views[index] = view
    :: else
    fi;
    copied_views[index] = 0;
    copied_floors[index] = 0
  }
  copy_log(copied_logs[0], empty_log);
  copy_log(copied_logs[1], empty_log)
}

inline take_step() {
  if
  :: adopted[self] < view -> adopted[self] = view
  :: !is_cold && view_change_count < MAX_VIEW_CHANGES && adopted[self] == view && is_in_sync(self) &&
     position_of(logs[self]) >= majority_floor -> change_view()
  :: !is_cold && view_change_count < MAX_VIEW_CHANGES && !is_in_sync(self) && is_unconfirmed(view) &&
     position_of(logs[self]) >= majority_floor -> withdraw_arbitration()
  :: is_cold && is_covered_by_view(0) && is_covered_by_view(1) &&
     is_setting_known(0) && is_setting_known(1) &&
     majority_floor / 4 <= epoch_of(view) -> end_cold_start()
  :: view_change_count == 0 && copied_views[0] != 0 ->
#ifdef RETURN_BEFORE_RECORD
     has_command_returned = true;
#endif
     change_setting(1)
#ifdef CHANGE_UNCONFIRMED_VIEW
  :: is_cold && setting_of(view) == 0 && (logs[0].has_setting || logs[1].has_setting) ->
     change_setting(2)
#endif

  :: is_primary(self) && !is_alone(adopted[self]) && logs[self].length < MAX_LENGTH && !is_cold &&
     epoch_of(adopted[peer]) == epoch_of(adopted[self]) &&
     position_of(logs[peer]) == position_of(logs[self]) ->
     append_as_primary();
     copy_log(logs[peer], logs[self]);
     is_proven[peer] = true;
     acknowledge_log(logs[self])
  :: is_primary(self) && is_alone(adopted[self]) && logs[self].length < MAX_LENGTH ->
     append_as_primary();
     if
     :: majority_accepts(epoch_of(adopted[self])) -> commit_alone(logs[self])
     :: true
     fi
  :: zombie_epoch != 0 && zombie_log.length < MAX_LENGTH && !is_cold &&
     accepts_floor(1, zombie_epoch) && accepts_floor(2, zombie_epoch) ->
     absent = 0;
     append_record(zombie_log, zombie_epoch);
     commit_alone(zombie_log)

  :: copied_views[0] == 0 && fault_count == 0 ->
     copy_log(copied_logs[0], logs[0]);
     copy_log(copied_logs[1], logs[1]);
     for (index : 0 .. 2) {
       copied_views[index] = views[index];
       copied_floors[index] = floors[index]
     }
  :: fault_count == 0 && self == 0 -> inject_fault()
  :: else
  fi
}

init {
  atomic {
    view = make_view(1, 0, 1, 0, 1, 0, 0);
    highest_epoch = 1;
    for (index : 0 .. 2) {
      views[index] = view
    }
    for (index : 0 .. 1) {
      adopted[index] = views[0];
      is_proven[index] = true
    }
    is_named_process[0] = true
  }
  do
  :: atomic {
       select (self : 0 .. 1);
       absent = fault_count;
       take_step();
       d_step { self = 0; absent = 0; index = 0; rebooted = 0; merged_floor = 0 }
     }
  od
}
