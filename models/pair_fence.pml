// What `host fence` may report about a pair that cannot commit the fence. There are three monitors
// and one target, which stands for each of the pair's targets and may be paused or cut off at any
// time. The fenced host's last request can arrive at any time. leases.pml checks that host's lease.
//
// Checked: after the report, the target handles no message under a view from before `fencing`.
//
// A monitor observes that the target has lapsed if its last grant is over, and its view has `fencing`.
//
// variant: RENEW_ANY_VIEW        a monitor renews a lapsed lease whatever view the target uses
// variant: RECEIVED_VIEW         a view counts once the heartbeat thread has it, before the shards do
// variant: LAPSE_BEFORE_FENCING  a monitor observes the lapse before it has accepted `fencing`
// variant: ONE_OBSERVATION       the leader needs no majority of observations
// variant: RESTART_FORGETS       a restarted monitor assumes that it has granted nothing
#define MONITOR_COUNT 3

bool has_fencing[MONITOR_COUNT];       // In its accepted view.
bool is_grant_running[MONITOR_COUNT];  // On the target's clock, which expires first.
bool is_grant_known[MONITOR_COUNT];    // Its process has heard the target within a lease.
bool is_start_recent[MONITOR_COUNT];
bool requires_fencing[MONITOR_COUNT];  // Of the target's view.
bool has_observed[MONITOR_COUNT];      // The leader may use an observation of any age.
bool has_received_view, has_adopted_view, is_reported;

#define COUNT(flags) (flags[0] + flags[1] + flags[2])
#ifdef RECEIVED_VIEW
#define REPORTED_VIEW has_received_view
#else
#define REPORTED_VIEW has_adopted_view
#endif
#ifdef ONE_OBSERVATION
#define OBSERVATION_COUNT 1
#else
#define OBSERVATION_COUNT 2
#endif

active [MONITOR_COUNT] proctype monitor() {
  do
  :: has_fencing[_pid] = true
  :: d_step {  // A heartbeat.
#ifndef RENEW_ANY_VIEW
      requires_fencing[_pid] = requires_fencing[_pid] || (!is_grant_known[_pid] && has_fencing[_pid]);
#endif
      is_grant_known[_pid] = true;
      is_grant_running[_pid] = is_grant_running[_pid] || !requires_fencing[_pid] || REPORTED_VIEW
    }
  :: d_step {  // A lease passes without a heartbeat.
      is_grant_running[_pid] = false;
      is_grant_known[_pid] = false;
      is_start_recent[_pid] = false
    }
  :: d_step {  // A restart.
      is_grant_known[_pid] = false;
      requires_fencing[_pid] = false;
#ifndef RESTART_FORGETS
      is_start_recent[_pid] = true
#endif
    }
  :: d_step {
#ifndef LAPSE_BEFORE_FENCING
      has_fencing[_pid] &&
#endif
      !is_grant_known[_pid] && !is_start_recent[_pid] -> has_observed[_pid] = true
    }
  od
}

active proctype target() {
  do
  :: d_step { COUNT(has_fencing) >= 2 -> has_received_view = true }
  :: d_step { has_received_view -> has_adopted_view = true }
  :: d_step { COUNT(is_grant_running) >= 2 -> assert(!is_reported || has_adopted_view) }
  od
}

active proctype leader() {
  COUNT(has_fencing) >= 2 && (COUNT(has_observed) >= OBSERVATION_COUNT || REPORTED_VIEW);
  is_reported = true
}
