// The number of monitors changes between three and five, by one for each view and in any order,
// with one host epoch and one floor.
//
// The voters of a view are its first `count` monitors. Each grant and each reply to a floor lists
// the count of its sender's accepted view. A member needs a set of answers that has a majority of
// every count that they list. A monitor outside the view has recovered before it is added. It may
// follow the views, or keep answering from its last one, also from before its removal.
//
// Checked: the host holds no lease once `fenced` is committed (I2), and the committed view or every
// majority of it has a saved floor (I22). Time is as in leases.pml. A change of the leader either
// keeps the proposal, which is no step here, or drops it. No disk is lost. To bound the search, a
// run has either leases or a floor.
//
// variant: IGNORE_LISTED_COUNT   a member keeps counting a majority of three
// variant: COUNT_SMALLER_LISTS   an answer counts for every count that is at least its own
// variant: NO_LEASE_WAIT         the count changes while grants from before the last change run
// variant: CHANGE_TWO_AT_ONCE    one view adds or removes two monitors
// variant: NO_FLOOR_IN_VIEW      the view that changes the count lacks the monitors' floors
// variant: FLOOR_FROM_ANY_REPORT the leader takes the floors of monitors that lack its view

#define MONITOR_COUNT 5
#define MAJORITY(count) ((count) / 2 + 1)
// The number of the first `count` monitors for which MATCHES(monitor, value) holds.
#define COUNT_VOTERS(MATCHES, count, value)                    \
  (MATCHES(0, value) + MATCHES(1, value) + MATCHES(2, value) + \
   (count > 3 && MATCHES(3, value)) + (count > 4 && MATCHES(4, value)))
#define HAS_MAJORITY(MATCHES, count, value) (COUNT_VOTERS(MATCHES, count, value) >= MAJORITY(count))

bool has_leases;

byte committed_count = 3;
bool is_fencing_committed;
bool is_fenced;
// The leader's view, which equals the committed one unless `is_proposing`.
bool is_proposing;
byte proposed_count = 3;
bool is_fencing_proposed;
bool is_floor_proposed;

bool has_leader_view[MONITOR_COUNT];
byte accepted_count[MONITOR_COUNT];
bool is_fencing_accepted[MONITOR_COUNT];

// The count in a grant that is in force on the host, or in the reply to the floor; zero if none.
byte listed_count[MONITOR_COUNT];
// The grants that were given before the last change of the count, or of the leader, was committed.
bool is_grant_old[MONITOR_COUNT];
bool is_wait_due;

#define HAS_ACCEPTED(monitor, unused) (has_leader_view[monitor])
#define LACKS_PROPOSAL(monitor, unused) (!has_leader_view[monitor])
#define IS_LEASE_OVER(monitor, unused) (has_leader_view[monitor] && !listed_count[monitor])
#define LACKS_FLOOR(monitor, unused) (!listed_count[monitor])

#ifdef FLOOR_FROM_ANY_REPORT
// Its last report may be from before it saved the floor.
#define HIDES_FLOOR(monitor, unused) (!has_leader_view[monitor] || !listed_count[monitor])
#else
#define HIDES_FLOOR(monitor, unused) \
  (has_leader_view[monitor] && (!listed_count[monitor] || listed_count[monitor] == committed_count))
#endif

#define LISTS(monitor, count) (listed_count[monitor] == count)
#define LISTS_EITHER(monitor, count) (LISTS(monitor, count) || LISTS(monitor, count + 1))
#define LISTS_AT_MOST(monitor, count) (listed_count[monitor] != 0 && listed_count[monitor] <= count)
#define HAS_BOTH_MAJORITIES(count) \
  (HAS_MAJORITY(LISTS_EITHER, count, count) && HAS_MAJORITY(LISTS_EITHER, (count + 1), count))
#if defined(IGNORE_LISTED_COUNT)
#define IS_ANSWERED HAS_MAJORITY(LISTS_AT_MOST, 3, 5)
#elif defined(COUNT_SMALLER_LISTS)
#define IS_ANSWERED (COUNT_VOTERS(LISTS, 5, 5) > 0 && HAS_MAJORITY(LISTS_AT_MOST, 5, 5))
#else
#define IS_ANSWERED                                                                   \
  (HAS_MAJORITY(LISTS, 3, 3) || HAS_MAJORITY(LISTS, 4, 4) || HAS_MAJORITY(LISTS, 5, 5) || \
   HAS_BOTH_MAJORITIES(3) || HAS_BOTH_MAJORITIES(4))
#endif

#ifdef NO_LEASE_WAIT
#define HAS_WAITED true
#else
#define IS_GRANT_OLD(monitor, unused) (is_grant_old[monitor])
#define HAS_WAITED (COUNT_VOTERS(IS_GRANT_OLD, MONITOR_COUNT, 0) == 0)
#endif

#ifdef CHANGE_TWO_AT_ONCE
#define COUNT_STEP 2
#else
#define COUNT_STEP 1
#endif

// The leader selects the reports without the floor, if those are enough.
#ifdef NO_FLOOR_IN_VIEW
#define IS_FLOOR_REPORTED false
#else
#define IS_FLOOR_REPORTED (!has_leases && !HAS_MAJORITY(HIDES_FLOOR, committed_count, 0))
#endif

#define SORT_KEY(monitor)                                                                \
  (has_leader_view[monitor] + 2 * is_fencing_accepted[monitor] + 4 * is_grant_old[monitor] + \
   8 * accepted_count[monitor] + 64 * listed_count[monitor])
#define SWAP_ELEMENTS(array, first) \
  scratch = array[first];           \
  array[first] = array[first + 1];  \
  array[first + 1] = scratch

hidden byte scratch;

inline sort_neighbors(first) {
  if
  :: SORT_KEY(first) > SORT_KEY(first + 1) ->
     SWAP_ELEMENTS(has_leader_view, first);
     SWAP_ELEMENTS(is_fencing_accepted, first);
     SWAP_ELEMENTS(is_grant_old, first);
     SWAP_ELEMENTS(accepted_count, first);
     SWAP_ELEMENTS(listed_count, first)
  :: else
  fi
}

// Clears the count of a monitor that answers no more under its view. The first three monitors are
// in every view, so their order is irrelevant.
inline reduce_state() {
  for (scratch : 0 .. MONITOR_COUNT - 1) {
    if
    :: is_fencing_accepted[scratch] || (!has_leases && listed_count[scratch]) ->
       accepted_count[scratch] = 0
    :: else
    fi
  }
  sort_neighbors(0);
  sort_neighbors(1);
  sort_neighbors(0)
}

inline start_proposal(count, is_fencing, is_floor_reported) {
  is_floor_proposed = is_floor_reported;
  is_proposing = true;
  proposed_count = count;
  is_fencing_proposed = is_fencing;
  for (index : 0 .. MONITOR_COUNT - 1) {
    has_leader_view[index] = false
  }
  index = 0;
  reduce_state()
}

inline accept_leader_view() {
  has_leader_view[self] = self < proposed_count;
  // No member counts an answer that lists fewer monitors than that.
  accepted_count[self] = (proposed_count < self -> self : proposed_count);
  is_fencing_accepted[self] = is_fencing_proposed
}

proctype run_leader() {
  byte index;
  do
  :: d_step {
       !is_proposing && committed_count < MONITOR_COUNT && HAS_WAITED ->
       is_wait_due = has_leases;
       start_proposal(committed_count + COUNT_STEP, is_fencing_committed, IS_FLOOR_REPORTED)
     }
  :: d_step {
       !is_proposing && committed_count > 3 && HAS_WAITED ->
       is_wait_due = has_leases;
       start_proposal(committed_count - COUNT_STEP, is_fencing_committed, IS_FLOOR_REPORTED)
     }
  :: d_step {
       has_leases && !is_proposing && !is_fencing_committed ->
       start_proposal(committed_count, true, false)
     }
  :: d_step {
       is_proposing && HAS_MAJORITY(LACKS_PROPOSAL, committed_count, 0) ->
       is_wait_due = has_leases;
       start_proposal(committed_count, is_fencing_committed, false)
     }
  // Once a committed view has the floor, nothing is left to check.
  :: d_step {
       is_proposing && !is_floor_proposed && HAS_MAJORITY(HAS_ACCEPTED, proposed_count, 0) ->
       for (index : 0 .. MONITOR_COUNT - 1) {
         is_grant_old[index] = is_grant_old[index] || (is_wait_due && listed_count[index])
       }
       index = 0;
       is_wait_due = false;
       is_proposing = false;
       committed_count = proposed_count;
       is_fencing_committed = is_fencing_proposed;
       reduce_state()
     }
  :: d_step {
       !is_proposing && is_fencing_committed && HAS_MAJORITY(IS_LEASE_OVER, committed_count, 0) ->
       is_fenced = true
     }
  od
}

proctype run_monitor(byte self) {
  do
  :: d_step {
       accept_leader_view();
       reduce_state()
     }
  :: d_step {
       has_leases && !is_fencing_accepted[self] && !listed_count[self] ->
       listed_count[self] = accepted_count[self];
       reduce_state()
     }
  :: d_step {
       has_leases && listed_count[self] ->
       listed_count[self] = 0;
       is_grant_old[self] = false;
       reduce_state()
     }
  :: d_step {
       !has_leases && !listed_count[self] ->
       listed_count[self] = accepted_count[self];
       reduce_state()
     }
  od
}

proctype run_member() {
  do
  :: d_step { has_leases && IS_ANSWERED -> assert(!is_fenced) }
  :: d_step {
       !has_leases && IS_ANSWERED ->
       assert(!HAS_MAJORITY(LACKS_FLOOR, committed_count, 0))
     }
  od
}

init {
  byte self;
  atomic {
#if !defined(NO_FLOOR_IN_VIEW) && !defined(FLOOR_FROM_ANY_REPORT)
    if
    :: has_leases = true
    :: skip
    fi;
#endif
    for (self : 0 .. MONITOR_COUNT - 1) {
      accept_leader_view();
      run run_monitor(self)
    }
    run run_leader();
    run run_member()
  }
}
