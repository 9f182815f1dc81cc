// Three monitors grow to five, one for each view, with one host epoch and one floor.
//
// The voters of a view are its first `count` monitors. Each grant and each reply to a floor lists
// the count of its sender's durable view. A member counts the answers that list at most some count,
// and needs a majority of that count. A new monitor recovers as one with an empty disk does.
//
// Checked: the host holds no lease once `fenced` is committed (I2), and every majority of the
// committed view has a saved floor (I22). Time is as in leases.pml. A change of the leader either
// keeps the proposal, which is no step here, or drops it. No disk is lost. To bound the search, a
// run has either leases or a floor.
//
// variant: IGNORE_LISTED_COUNT     a member keeps counting a majority of three
// variant: NO_LEASE_WAIT           a monitor is added while grants from before the last one run
// variant: ADD_TWO_AT_ONCE         one view has both new monitors
// variant: RECOVER_FROM_ANY_REPORT a report counts although its sender's view lacks the receiver

#define MONITOR_COUNT 5
#define MAJORITY(count) ((count) / 2 + 1)
// The number of the first `count` monitors for which MATCHES(monitor, count) holds.
#define COUNT_VOTERS(MATCHES, count)                           \
  (MATCHES(0, count) + MATCHES(1, count) + MATCHES(2, count) + \
   (count > 3 && MATCHES(3, count)) + (count > 4 && MATCHES(4, count)))
#define HAS_MAJORITY(MATCHES, count) (COUNT_VOTERS(MATCHES, count) >= MAJORITY(count))

bool has_leases;

byte committed_count = 3;
bool is_fencing_committed;
bool is_fenced;
// The leader's view, which equals the committed one unless `is_proposing`.
bool is_proposing;
byte proposed_count = 3;
bool is_fencing_proposed;

bool is_current[MONITOR_COUNT];
bool has_leader_view[MONITOR_COUNT];
byte accepted_count[MONITOR_COUNT];
bool is_fencing_accepted[MONITOR_COUNT];

// The count in a grant that is in force on the host, or in the reply to the floor; zero if none.
byte listed_count[MONITOR_COUNT];
byte old_grant_mask;  // The grants that were given before the last addition was committed.
bool has_floor[MONITOR_COUNT];

#define HAS_ACCEPTED(monitor, count) (has_leader_view[monitor])
#define LACKS_PROPOSAL(monitor, count) (is_current[monitor] && !has_leader_view[monitor])
#define IS_LEASE_OVER(monitor, count) (has_leader_view[monitor] && !listed_count[monitor])
#define LACKS_FLOOR(monitor, count) (is_current[monitor] && !has_floor[monitor])

#ifdef IGNORE_LISTED_COUNT
#define HAS_ANSWERED(monitor, count) (listed_count[monitor] != 0)
#else
#define HAS_ANSWERED(monitor, count) (listed_count[monitor] != 0 && listed_count[monitor] <= count)
#endif
#define LISTS_COUNT(monitor, count) (listed_count[monitor] == count)
#define IS_ANSWERED_BY(count) \
  ((count == 3 || COUNT_VOTERS(LISTS_COUNT, count) > 0) && HAS_MAJORITY(HAS_ANSWERED, count))
#define IS_ANSWERED (IS_ANSWERED_BY(3) || IS_ANSWERED_BY(4) || IS_ANSWERED_BY(5))

#ifdef RECOVER_FROM_ANY_REPORT
#define CAN_REPORT(monitor, count) (is_current[monitor])
#else
#define CAN_REPORT(monitor, count) (is_current[monitor] && accepted_count[monitor] > self)
#endif
#define REPORTS_NO_FLOOR(monitor, count) (CAN_REPORT(monitor, count) && !has_floor[monitor])

#ifdef NO_LEASE_WAIT
#define HAS_WAITED true
#else
#define HAS_WAITED (old_grant_mask == 0)
#endif

#ifdef ADD_TWO_AT_ONCE
#define COUNT_STEP 2
#else
#define COUNT_STEP 1
#endif

inline start_proposal(count, is_fencing) {
  is_proposing = true;
  proposed_count = count;
  is_fencing_proposed = is_fencing;
  for (index : 0 .. MONITOR_COUNT - 1) {
    has_leader_view[index] = false
  }
  index = 0
}

inline accept_leader_view() {
  has_leader_view[self] = true;
  accepted_count[self] = proposed_count;
  is_fencing_accepted[self] = is_fencing_proposed
}

proctype run_leader() {
  byte index;
  do
  :: d_step {
       !is_proposing && committed_count < MONITOR_COUNT && HAS_WAITED ->
       start_proposal(committed_count + COUNT_STEP, is_fencing_committed)
     }
  :: d_step {
       has_leases && !is_proposing && !is_fencing_committed -> start_proposal(committed_count, true)
     }
  :: d_step {
       is_proposing && HAS_MAJORITY(LACKS_PROPOSAL, committed_count) ->
       start_proposal(committed_count, is_fencing_committed)
     }
  :: d_step {
       is_proposing && HAS_MAJORITY(HAS_ACCEPTED, proposed_count) ->
       for (index : 0 .. MONITOR_COUNT - 1) {
         if
         :: has_leases && proposed_count > committed_count && listed_count[index] ->
            old_grant_mask = old_grant_mask | 1 << index
         :: else
         fi
       }
       index = 0;
       is_proposing = false;
       committed_count = proposed_count;
       is_fencing_committed = is_fencing_proposed
     }
  :: d_step {
       !is_proposing && is_fencing_committed && HAS_MAJORITY(IS_LEASE_OVER, committed_count) ->
       is_fenced = true
     }
  od
}

proctype run_monitor(byte self) {
  do
  :: d_step { is_current[self] && self < proposed_count -> accept_leader_view() }
  // It selects the reports without the floor, if those are enough.
  :: d_step {
       !is_current[self] && HAS_MAJORITY(CAN_REPORT, self + 1) ->
       has_floor[self] = !has_leases && !HAS_MAJORITY(REPORTS_NO_FLOOR, self + 1);
       accepted_count[self] = self + 1;
       is_fencing_accepted[self] = is_fencing_committed;
       is_current[self] = true
     }
  :: d_step {
       has_leases && is_current[self] && !is_fencing_accepted[self] && !listed_count[self] ->
       listed_count[self] = accepted_count[self]
     }
  :: d_step {
       has_leases && listed_count[self] ->
       listed_count[self] = 0;
       old_grant_mask = old_grant_mask & ~(1 << self)
     }
  :: d_step {
       !has_leases && is_current[self] && !listed_count[self] ->
       has_floor[self] = true;
       listed_count[self] = accepted_count[self]
     }
  od
}

proctype run_member() {
  do
  :: d_step { has_leases && IS_ANSWERED -> assert(!is_fenced) }
  :: d_step { !has_leases && IS_ANSWERED -> assert(!HAS_MAJORITY(LACKS_FLOOR, committed_count)) }
  od
}

init {
  byte self;
  atomic {
    if
    :: has_leases = true
    :: skip
    fi;
    for (self : 0 .. MONITOR_COUNT - 1) {
      if
      :: self < 3 ->
         is_current[self] = true;
         accept_leader_view()
      :: else
      fi;
      run run_monitor(self)
    }
    run run_leader();
    run run_member()
  }
}
