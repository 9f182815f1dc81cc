// Leases with fencing: three monitors, one host epoch and one shard.
//
// Checked: once `fenced` is committed, the host holds no lease (I1, I2), the shard applies none of
// its writes (P3), and no leader works from an older view (I16).
//
// Time is an order of events. A grant is in force on the host from the moment that it is given,
// which is the worst case, and expires there before it expires on the monitor. Monitors act on
// reports of any age. Any number of monitors restart, and lose their disk one at a time.
//
// variant: RENEW_WHILE_FENCING  a monitor that has accepted `fencing` still renews (I2)
// variant: COUNT_OLDER_TERMS    the leader counts lease reports made in an earlier term (I2)
// variant: FORGET_GRANTS        a restarted monitor assumes that it has granted nothing (I2)
// variant: NO_DRIFT_MARGIN      a grant may expire on the monitor first (I2)
// variant: NO_LEASE_WAIT        `fenced` does not wait for the lease
// variant: NO_FENCE_RECORD      `fenced` does not wait for the shard's fence record (I4)
// variant: VOTE_WITH_EMPTY_DISK a monitor with an empty disk adopts nothing (I16)

#define MAX_TERM 2

// The states of the host. Each follows the previous one, so they also serve as view versions.
#define ACTIVE 0
#define FENCING 1
#define FENCED 2

byte term[3];
byte accepted_term[3];
byte accepted_state[3];
bool is_leader[3];
bool is_grant_running[3];  // On the monitor's clock.
bool is_grant_held[3];     // On the host's clock.

// The last report of each monitor that has arrived.
byte reported_term[3];
byte reported_state[3];
bool reported_expiry[3];

byte committed_state;
bool is_confirmed;  // The host has ended the epoch.
bool is_write_in_flight;
bool has_fence_record;

#define NEXT(monitor) ((monitor + 1) % 3)
#define PREVIOUS(monitor) ((monitor + 2) % 3)
#define BALLOT(monitor) (accepted_term[monitor] * 3 + accepted_state[monitor])
#define HAS_LEASE (!is_confirmed && is_grant_held[0] + is_grant_held[1] + is_grant_held[2] >= 2)
#define HAS_ACCEPTED(peer) \
  (reported_term[peer] == term[self] && reported_state[peer] == accepted_state[self])

#ifdef COUNT_OLDER_TERMS
#define HAS_EXPIRED(peer) (reported_expiry[peer])
#else
#define HAS_EXPIRED(peer) (reported_expiry[peer] && reported_term[peer] == term[self])
#endif

#ifdef NO_LEASE_WAIT
#define IS_LEASE_OVER true
#else
#define IS_LEASE_OVER \
  (is_confirmed ||    \
   !is_grant_running[self] + HAS_EXPIRED(NEXT(self)) + HAS_EXPIRED(PREVIOUS(self)) >= 2)
#endif

#ifdef NO_FENCE_RECORD
#define IS_SHARD_FENCED true
#else
#define IS_SHARD_FENCED has_fence_record
#endif

#ifdef RENEW_WHILE_FENCING
#define MAY_RENEW (accepted_state[self] != FENCED)
#else
#define MAY_RENEW (accepted_state[self] == ACTIVE)
#endif

#ifdef NO_DRIFT_MARGIN
#define MAY_EXPIRE true
#else
#define MAY_EXPIRE (!is_grant_held[self])
#endif

#define IS_COMMITTED (is_leader[self] && (HAS_ACCEPTED(NEXT(self)) || HAS_ACCEPTED(PREVIOUS(self))))
#define CAN_WIN(voter) \
  (term[self] < MAX_TERM && term[voter] <= term[self] && BALLOT(voter) <= BALLOT(self))
#define CAN_ACCEPT(leader) \
  (is_leader[leader] && term[leader] >= term[self] && BALLOT(leader) > BALLOT(self))

inline win_election(voter) {
  term[self]++;
  term[voter] = term[self];
  is_leader[voter] = false;
  is_leader[self] = true;
  accepted_term[self] = term[self];
  assert(accepted_state[self] >= committed_state)
}

inline adopt_state(peer) {
  if
  :: term[peer] > term[self] -> term[self] = term[peer]
  :: else
  fi;
  if
  :: BALLOT(peer) > BALLOT(self) ->
     accepted_term[self] = accepted_term[peer];
     accepted_state[self] = accepted_state[peer]
  :: else
  fi;
  is_leader[self] = false
}

inline restart_process() {
  is_leader[self] = false;
#ifdef FORGET_GRANTS
  is_grant_running[self] = false
#else
  is_grant_running[self] = true
#endif
}

proctype run_monitor(byte self) {
  do
  :: d_step { MAY_RENEW -> is_grant_running[self] = true; is_grant_held[self] = true }
  :: d_step { is_grant_held[self] -> is_grant_held[self] = false }
  :: d_step { is_grant_running[self] && MAY_EXPIRE -> is_grant_running[self] = false }
  :: d_step {
       reported_term[self] = accepted_term[self];
       reported_state[self] = accepted_state[self];
       reported_expiry[self] = accepted_state[self] == FENCING && !is_grant_running[self]
     }
  :: d_step { CAN_WIN(NEXT(self)) -> win_election(NEXT(self)) }
  :: d_step { CAN_WIN(PREVIOUS(self)) -> win_election(PREVIOUS(self)) }
  :: d_step { CAN_ACCEPT(NEXT(self)) -> adopt_state(NEXT(self)) }
  :: d_step { CAN_ACCEPT(PREVIOUS(self)) -> adopt_state(PREVIOUS(self)) }
  :: d_step {
       IS_COMMITTED && accepted_state[self] > committed_state ->
       committed_state = accepted_state[self]
     }
  :: d_step { IS_COMMITTED && accepted_state[self] == ACTIVE -> accepted_state[self] = FENCING }
  :: d_step {
       IS_COMMITTED && accepted_state[self] == FENCING && IS_SHARD_FENCED && IS_LEASE_OVER ->
       accepted_state[self] = FENCED
     }
  :: d_step { restart_process() }
  :: d_step {
       restart_process();
       term[self] = 0;
       accepted_term[self] = 0;
       accepted_state[self] = ACTIVE;
#ifndef VOTE_WITH_EMPTY_DISK
       adopt_state(NEXT(self));
       adopt_state(PREVIOUS(self))
#endif
     }
  od
}

proctype run_host_and_shard() {
  do
  :: d_step {
       HAS_LEASE ->
       assert(committed_state != FENCED);  // It completes a cached read.
       is_write_in_flight = true
     }
  :: d_step { committed_state != ACTIVE -> is_confirmed = true }
  :: d_step { committed_state != ACTIVE -> has_fence_record = true }
  :: d_step {
       is_write_in_flight ->
       assert(has_fence_record || committed_state != FENCED);  // Applied unless it is rejected.
       is_write_in_flight = false
     }
  od
}

init {
  atomic {
    run run_monitor(0);
    run run_monitor(1);
    run run_monitor(2);
    run run_host_and_shard()
  }
}
