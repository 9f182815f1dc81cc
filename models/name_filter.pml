// The name filters of three pairs, for one name. Creators insert it into their own pair while the
// last pair is being added. The filter of pair 0 is rebuilt twice, concurrently, and a repair or a
// rollback can return the name to that pair. names.pml checks the order of the creation locks.
//
// Checked: at most one creator has the name, and a complete filter has the hash of each name.
//
// variant: LOOKUP_BEFORE_ADDITION   a creator reads the other filters before it adds its hash
// variant: COUNT_BEFORE_ADDITION    a creator reads the number of pairs before it adds its hash
// variant: NO_LOCK_BARRIER          a rebuild does not wait for the creation lock
// variant: BARRIER_BEFORE_POSITION  a rebuild reads the filter's position after that wait
// variant: DROP_LATER_ADDITIONS     a rebuild replaces the hashes that follow its position too
// variant: ANY_GENERATION           a rebuild applies although another one, or a reset, was first
// variant: NO_RESET                 a repair or a rollback leaves the filter complete
#define PAIR_COUNT 3

byte pair_count = 2;
bool is_locked[PAIR_COUNT];
bool has_name[PAIR_COUNT];
bool is_restored;  // A repair or a rollback does not search the other pairs.

bool is_complete[PAIR_COUNT] = true;
byte hash_count[PAIR_COUNT];  // Each addition appends the hash, even if the filter has it.
byte addition_count;          // This and `generation` are those of pair 0.
byte generation;

#define IS_CANDIDATE(pair) (!is_complete[pair] || hash_count[pair] > 0)
#define IS_COVERED(pair) (!has_name[pair] || IS_CANDIDATE(pair))

inline add_hash() {
  atomic {
    hash_count[_pid]++;
    addition_count = addition_count + (_pid == 0)
  }
}

active [PAIR_COUNT] proctype creator() {
  byte known_count, other;
  pair_count > _pid;
  atomic { !is_locked[_pid] -> is_locked[_pid] = true }
#ifdef COUNT_BEFORE_ADDITION
  known_count = pair_count;
#endif
#ifndef LOOKUP_BEFORE_ADDITION
  add_hash();
#endif
#ifndef COUNT_BEFORE_ADDITION
  known_count = pair_count;
#endif
  for (other : 0 .. known_count - 1) {
    if
    :: other != _pid && IS_CANDIDATE(other) ->
      if
      :: is_locked[other] || has_name[other] -> goto release
      :: else
      fi
    :: else
    fi
  }
#ifdef LOOKUP_BEFORE_ADDITION
  add_hash();
#endif
  if
  :: has_name[_pid] = true
  :: skip  // The epoch has ended.
  fi;
release:
  atomic { is_locked[_pid] = false; known_count = 0; other = 0 }
  _pid == 0;
  has_name[0] = false  // A deletion, at any later time.
}

// It holds no lock, so it can stop or be delayed at any step.
active [2] proctype rebuild() {
  byte first_generation, position, later_count;
  bool is_listed;
#ifdef BARRIER_BEFORE_POSITION
  !is_locked[0];
#endif
  atomic { first_generation = generation; position = addition_count }
#if !defined(NO_LOCK_BARRIER) && !defined(BARRIER_BEFORE_POSITION)
  !is_locked[0];
#endif
  is_listed = has_name[0];
  d_step {
#ifdef ANY_GENERATION
    first_generation = generation;
#endif
#ifndef DROP_LATER_ADDITIONS
    later_count = addition_count - position;
#endif
    if
    :: first_generation == generation ->
      hash_count[0] = is_listed + (later_count > 0 && hash_count[0] > 0);
      is_complete[0] = true;
      generation++
    :: else
    fi;
    first_generation = 0; position = 0; later_count = 0; is_listed = false
  }
}

active proctype restore_name() {
  atomic { !is_locked[0] -> is_locked[0] = true }
#ifndef NO_RESET
  atomic { is_complete[0] = false; hash_count[0] = 0; generation++ }
#endif
  atomic { has_name[0] = true; is_restored = true }
  is_locked[0] = false
}

active proctype add_pair() {
  pair_count = PAIR_COUNT
}

active proctype check_invariants() {
  assert((is_restored || has_name[0] + has_name[1] + has_name[2] <= 1) &&
         IS_COVERED(0) && IS_COVERED(1) && IS_COVERED(2))
}
