// The replacement of a monitor whose old machine keeps running, with one host epoch.
//
// Machines 0 and 1 are two monitors. Machines 2 and 3 both claim to be the third, and every node
// talks to either at any time, as if addresses meant nothing. Machine 3 starts with an empty disk.
// Any machine reboots, and the last two also lose their disks.
//
// Checked: no leader works from an older view than the committed one, no term has two leaders
// (I16), and the host holds no lease once `fenced` is committed (I2). Time is as in leases.pml.
// Only the third monitor's generation is modelled, so the other two recover in one step. To bound
// the search, a run has either leases and one replacement, or reboots and three generations.
//
// variant: COUNT_SUPERSEDED_STATUS   monitors count a status of any generation
// variant: COUNT_SUPERSEDED_GRANT    the host counts a grant of any generation
// variant: REPORT_WITHOUT_RECORD     a report counts before its sender has recorded the generation
// variant: VOLATILE_RECORD           a monitor with an unproven disk records it in memory only
// variant: FORGET_PREDECESSOR_GRANTS a recovered monitor assumes that nothing was granted before

#define MAX_TERM 2
#define MAX_GENERATION (has_leases -> 1 : 3)

// The states of the host. Each follows the previous one, so they also serve as view versions.
#define ACTIVE 0
#define FENCING 1
#define FENCED 2

bool has_leases;
bool is_current[4];
bool is_leader[4];
byte term[4];
byte accepted_term[4];
byte accepted_state[4];
// Of the third monitor. Machine 2 chooses even ones and machine 3 odd ones.
byte generation[4];
byte durable_generation[2];
byte report_mask[4];  // Bit m is set once machine m has reported for the present generation.

// A grant that is in force on the host holds its sender's generation plus one.
byte held_grant[4];
// The grants, given before its recovery, whose end machine m waits for: one bit for each machine.
byte awaited_grant_mask[4];

byte committed_state;
byte led_term_mask;

#define IS_THIRD(machine) (machine >= 2)
#define IS_PEER(peer) (peer != self && !(IS_THIRD(peer) && IS_THIRD(self)))
#define BALLOT(machine) (accepted_term[machine] * 3 + accepted_state[machine])
#define IS_SUPERSEDED(machine, other) (IS_THIRD(machine) && generation[machine] < generation[other])

#ifdef COUNT_SUPERSEDED_STATUS
#define IS_CONSISTENT(peer) true
#else
#define IS_CONSISTENT(peer) (!IS_SUPERSEDED(peer, self) && !IS_SUPERSEDED(self, peer))
#endif

#ifdef COUNT_SUPERSEDED_GRANT
#define ARE_GRANTS_VALID(first, third) (held_grant[first] && held_grant[third])
#else
#define ARE_GRANTS_VALID(first, third) (held_grant[first] && held_grant[third] >= held_grant[first])
#endif

#define HAS_LEASE                                                                          \
  ((held_grant[0] && held_grant[1]) || ARE_GRANTS_VALID(0, 2) || ARE_GRANTS_VALID(0, 3) || \
   ARE_GRANTS_VALID(1, 2) || ARE_GRANTS_VALID(1, 3))
#define HELD_GRANT_MASK ((held_grant[0] > 0) | (held_grant[1] > 0) << 1)
#define HAS_EXPIRED(machine) (!held_grant[machine] && !awaited_grant_mask[machine])

#define IS_PAIR(peer) (IS_PEER(peer) && is_current[self] && is_current[peer] && IS_CONSISTENT(peer))
#define IS_COMMITTED(peer) \
  (IS_PAIR(peer) && is_leader[self] && term[peer] == term[self] && BALLOT(peer) == BALLOT(self))
#define NEXT_GENERATION(known) (known + 1 + (known + 1 + self) % 2)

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

inline record_generation(machine, source) {
  if
  :: generation[source] > generation[machine] -> generation[machine] = generation[source]
  :: else
  fi;
#ifdef VOLATILE_RECORD
  if
  :: is_current[machine] -> durable_generation[machine] = generation[machine]
  :: else
  fi
#else
  durable_generation[machine] = generation[machine]
#endif
}

inline start_recovery(known) {
  generation[self] = NEXT_GENERATION(known);
  is_current[self] = false;
  is_leader[self] = false;
  report_mask[self] = 0;
  awaited_grant_mask[self] = 0
}

// The steps that `self` takes with the status of `peer`.
#define PAIR_STEPS(peer)                                                                           \
  :: d_step {                                                                                      \
       IS_PAIR(peer) && term[self] < MAX_TERM && term[peer] <= term[self] &&                       \
           BALLOT(peer) <= BALLOT(self) ->                                                         \
       term[self]++;                                                                               \
       term[peer] = term[self];                                                                    \
       is_leader[peer] = false;                                                                    \
       is_leader[self] = true;                                                                     \
       accepted_term[self] = term[self];                                                           \
       assert(accepted_state[self] >= committed_state && !(led_term_mask >> term[self] & 1));      \
       led_term_mask = led_term_mask | 1 << term[self]                                             \
     }                                                                                             \
  :: d_step {                                                                                      \
       IS_PAIR(peer) && is_leader[peer] && term[peer] >= term[self] &&                             \
           BALLOT(peer) > BALLOT(self) ->                                                          \
       adopt_state(peer)                                                                           \
     }                                                                                             \
  :: d_step {                                                                                      \
       IS_COMMITTED(peer) && accepted_state[self] > committed_state ->                             \
       committed_state = accepted_state[self]                                                      \
     }                                                                                             \
  :: d_step {                                                                                      \
       IS_COMMITTED(peer) && accepted_state[self] == ACTIVE -> accepted_state[self] = FENCING      \
     }                                                                                             \
  :: d_step {                                                                                      \
       IS_COMMITTED(peer) && accepted_state[self] == FENCING && HAS_EXPIRED(self) &&               \
           HAS_EXPIRED(peer) ->                                                                    \
       accepted_state[self] = FENCED                                                               \
     }

#define COMMON_STEPS                                                                      \
  PAIR_STEPS(0) PAIR_STEPS(1) PAIR_STEPS(2) PAIR_STEPS(3)                                 \
  :: d_step {                                                                             \
       has_leases && is_current[self] && accepted_state[self] == ACTIVE ->                \
       held_grant[self] = generation[self] + 1                                            \
     }

// Machines 0 and 1.
proctype run_monitor(byte self) {
  do
  COMMON_STEPS
  :: d_step {
       held_grant[self] ->
       held_grant[self] = 0;
       awaited_grant_mask[2] = awaited_grant_mask[2] & ~(1 << self);
       awaited_grant_mask[3] = awaited_grant_mask[3] & ~(1 << self)
     }
  :: d_step { record_generation(self, 1 - self) }
  :: d_step { record_generation(self, 2) }
  :: d_step { record_generation(self, 3) }
  :: d_step {
       !has_leases ->
       is_current[self] = false;
       is_leader[self] = false;
       generation[self] = durable_generation[self]
     }
  :: d_step {
       !is_current[self] && !IS_SUPERSEDED(2, self) && !IS_SUPERSEDED(2, 1 - self) ->
       is_current[self] = true;
       record_generation(self, 2);
       adopt_state(1 - self);
       adopt_state(2)
     }
  :: d_step {
       !is_current[self] && !IS_SUPERSEDED(3, self) && !IS_SUPERSEDED(3, 1 - self) ->
       is_current[self] = true;
       record_generation(self, 3);
       adopt_state(1 - self);
       adopt_state(3)
     }
  od
}

inline collect_report(peer) {
#ifndef REPORT_WITHOUT_RECORD
  record_generation(peer, self);
#endif
  adopt_state(peer);
  report_mask[self] = report_mask[self] | 1 << peer
}

// Machines 2 and 3.
proctype run_third_monitor(byte self) {
  do
  COMMON_STEPS
  :: d_step { held_grant[self] -> held_grant[self] = 0 }
  :: d_step {
       NEXT_GENERATION(generation[self]) <= MAX_GENERATION -> start_recovery(generation[self])
     }
  :: d_step {
       IS_SUPERSEDED(self, 0) && generation[0] < MAX_GENERATION -> start_recovery(generation[0])
     }
  :: d_step {
       IS_SUPERSEDED(self, 1) && generation[1] < MAX_GENERATION -> start_recovery(generation[1])
     }
  :: d_step {
       !is_current[self] && !report_mask[self] ->
       term[self] = 0;
       accepted_term[self] = 0;
       accepted_state[self] = ACTIVE
     }
  :: d_step { !is_current[self] && !IS_SUPERSEDED(self, 0) -> collect_report(0) }
  :: d_step { !is_current[self] && !IS_SUPERSEDED(self, 1) -> collect_report(1) }
  :: d_step {
       report_mask[self] == 3 ->
       report_mask[self] = 0;
#ifndef FORGET_PREDECESSOR_GRANTS
       awaited_grant_mask[self] = HELD_GRANT_MASK;
#endif
       is_current[self] = true
     }
  od
}

proctype run_host() {
  do
  :: d_step { HAS_LEASE -> assert(committed_state != FENCED) }  // It completes a cached read.
  od
}

init {
  atomic {
    if
    :: has_leases = true
    :: skip
    fi;
    is_current[0] = true;
    is_current[1] = true;
    is_current[2] = true;
    generation[3] = 1;
    run run_monitor(0);
    run run_monitor(1);
    run run_third_monitor(2);
    run run_third_monitor(3);
    run run_host()
  }
}
