// Holds and fences of two hosts across pairs: pair 0, and pair 1, which is being added.
//
// Checked: a host for which `host fence --hold` has succeeded is active in no pair until an
// `unfence` takes effect in pair 0, and two hosts that fence each other are never both held.
//
// Each pair commits one change at a time, and a request names the revision that it follows. A
// command can stop at any step, which also covers a pair that never answers.
//
// variant: NO_PAIR_RECOUNT       a command does not read the number of pairs again
// variant: NO_HOLD_COPY          a new pair starts without the holds of pair 0
// variant: ADD_AT_ANY_REVISION   a pair is added although pair 0 has changed since its format
// variant: NO_DECISION_CHECK     a command changes pair 1 without reading pair 0
// variant: DECISION_READ_FIRST   a command reads pair 0 before the revision of pair 1

typedef Pair {
  byte revision;
  bool is_held[2];
  bool is_active[2]
};

Pair pairs[2];
byte pair_count = 1;
byte unfence_count[2];  // Of the commits in pair 0.
bool is_reported[2];

proctype change_hold(bit host; bool is_held; bool has_requester) {
  byte known_count = pair_count;
  byte revision;
  byte first_unfence_count;

  atomic {
    if
    :: has_requester && pairs[0].is_held[1 - host] ->
#ifdef NO_DECISION_CHECK
      first_unfence_count = 255
#else
      goto done
#endif
    :: else ->
      pairs[0].is_held[host] = is_held;
      pairs[0].revision++;
      pairs[0].is_active[host] = pairs[0].is_active[host] && !is_held;
      unfence_count[host] = unfence_count[host] + !is_held;
      is_reported[host] = is_reported[host] && is_held;
      first_unfence_count = unfence_count[host]
    fi
  }
#ifndef NO_PAIR_RECOUNT
  known_count = pair_count;
#endif
  do
  :: known_count == 1 -> break
  :: else ->
#ifndef DECISION_READ_FIRST
    revision = pairs[1].revision;
#endif
#ifndef NO_DECISION_CHECK
    pairs[0].is_held[host] == is_held;
#endif
#ifdef DECISION_READ_FIRST
    revision = pairs[1].revision;
#endif
    atomic {
      if
      :: revision == pairs[1].revision ->
        pairs[1].is_held[host] = is_held;
        pairs[1].revision++;
        pairs[1].is_active[host] = pairs[1].is_active[host] && !is_held;
        break
      :: else
      fi
    }
  od;
  is_reported[host] = is_reported[host] || (is_held && first_unfence_count == unfence_count[host]);
done:
}

proctype add_pair() {
  byte revision;

  do
  :: atomic {
      revision = pairs[0].revision;
#ifndef NO_HOLD_COPY
      pairs[1].is_held[0] = pairs[0].is_held[0];
      pairs[1].is_held[1] = pairs[0].is_held[1]
#endif
    }
    atomic {
#ifdef ADD_AT_ANY_REVISION
      revision = pairs[0].revision;
#endif
      if
      :: revision == pairs[0].revision -> pair_count = 2; break
      :: else
      fi
    }
  od
}

proctype join_pair(bit host; bit pair) {
  do
  :: atomic {
      pair < pair_count && !pairs[pair].is_held[host] && !pairs[pair].is_active[host] ->
      pairs[pair].is_active[host] = true
    }
  od
}

#define IS_ACTIVE(host) (pairs[0].is_active[host] || pairs[1].is_active[host])
#define IS_HELD(host) (pairs[0].is_held[host] || (pair_count == 2 && pairs[1].is_held[host]))

init {
  atomic {
    run change_hold(0, true, true);
    run change_hold(1, true, true);
    run change_hold(0, false, false);
    run add_pair();
    run join_pair(0, 0);
    run join_pair(0, 1);
    run join_pair(1, 1)
  }
  atomic {
    assert(!(is_reported[0] && IS_ACTIVE(0)) && !(is_reported[1] && IS_ACTIVE(1)));
    assert(unfence_count[0] > 0 || !(IS_HELD(0) && IS_HELD(1)))
  }
}
