// Unique disk names across pairs. Each creator tries to insert the same name into its own pair,
// while the last pair is being added and epochs end at any time.
//
// variant: CHECK_WITHOUT_LOCK     the other pairs are searched without their creation locks
// variant: COUNT_BEFORE_LOCK      the number of pairs is read before the own lock is taken
// variant: WAIT_FOR_ALL_LOCKS     a creator also waits for the locks of lower pairs
#define PAIR_COUNT 3
#define NONE 255

byte pair_count = 2;  // As a majority of the monitors reports it.
bool is_locked[PAIR_COUNT];
bool has_name[PAIR_COUNT];
byte awaited_pair[PAIR_COUNT] = NONE;

active [PAIR_COUNT] proctype creator() {
  byte known_count, other;
  pair_count > _pid;
start:
#ifdef COUNT_BEFORE_LOCK
  known_count = pair_count;
  is_locked[_pid] = true;
#else
  is_locked[_pid] = true;
  known_count = pair_count;
#endif
  for (other : 0 .. known_count - 1) {
    if
    :: other == _pid
    :: else ->
#ifdef CHECK_WITHOUT_LOCK
      if
      :: has_name[other] -> goto release
      :: else
      fi
#else
      atomic {
#ifndef WAIT_FOR_ALL_LOCKS
        if
        :: other < _pid && is_locked[other] -> goto release
        :: else
        fi;
#endif
        awaited_pair[_pid] = other;
        assert(awaited_pair[other] != _pid);
        !is_locked[other];
        awaited_pair[_pid] = NONE;
        if
        :: has_name[other] -> goto release
        :: else
        fi
      }
#endif
    fi
  }
  // The insertion and the lock belong to one epoch, so a fence ends both.
  if
  :: has_name[_pid] = true
  :: skip
  fi;
  assert(has_name[0] + has_name[1] + has_name[2] <= 1);
release:
  is_locked[_pid] = false;
  if
  :: has_name[_pid] = false  // A deletion.
  :: skip
  fi;
  goto start
}

active proctype add_pair() {
  pair_count = PAIR_COUNT
}
