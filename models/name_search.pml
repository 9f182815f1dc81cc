// The search for a disk that exists throughout, while it moves between two pairs up to three times
// and their name filters are rebuilt. Disks cannot move yet; this fixes the rules that a move needs.
//
// Checked: the search never reports that the disk does not exist. A creation's search is the same.
//
// A lookup reads one pair's filter at a time. It can see a change that a monitor has accepted, and
// that is then never committed; another disk's move can reuse its move_count.
//
// variant: NO_SECOND_LOOKUP     a failed search is final
// variant: COMPARE_CANDIDATES   the second lookup compares the candidates instead of move_count
// variant: HASH_BEFORE_ENTRY    a move adds its hash before it inserts the destination's entry
// variant: ACCEPTED_FIRST       the first lookup takes move_count from an uncommitted view

bool has_entry[2];  // In any state. One that is `incoming` or `moved` leads to the disk.
bool has_hash[2];
bool is_locked[2];
byte move_count[2];
bool has_uncommitted_move[2];  // Of another disk.

inline add_hash(pair) {
  atomic {
    has_hash[pair] = true;
    has_uncommitted_move[pair] = false;
    move_count[pair]++
  }
}

proctype move_disk() {
  byte count;
  bit source;
  for (count : 1 .. 3) {
    is_locked[1 - source] = true;
#ifdef HASH_BEFORE_ENTRY
    add_hash(1 - source);
    has_entry[1 - source] = true;
#else
    has_entry[1 - source] = true;
    add_hash(1 - source);
#endif
    is_locked[1 - source] = false;
    has_entry[source] = false;
    source = 1 - source
  }
}

proctype change_filter(bit pair) {
  do
  :: atomic { !is_locked[pair] -> has_hash[pair] = has_entry[pair] }
  :: has_uncommitted_move[pair] = !has_uncommitted_move[pair]
  od
}

proctype search() {
  bool is_candidate[2];
  byte first_count[2];
  byte pair;
  bit first_pair;
  for (pair : 0 .. 1) {
    atomic {
      is_candidate[pair] = has_hash[pair];
      first_count[pair] = move_count[pair];
#ifdef ACCEPTED_FIRST
      first_count[pair] = first_count[pair] + has_uncommitted_move[pair]
#endif
    }
  }
  if
  :: first_pair = 0
  :: first_pair = 1
  fi;
  // A step that blocks ends this attempt without an error.
  !is_candidate[first_pair] || !has_entry[first_pair];
  !is_candidate[1 - first_pair] || !has_entry[1 - first_pair];
#ifndef NO_SECOND_LOOKUP
  for (pair : 0 .. 1) {
#ifdef COMPARE_CANDIDATES
    is_candidate[pair] == has_hash[pair]
#else
    first_count[pair] == move_count[pair] + has_uncommitted_move[pair]
#endif
  }
#endif
  assert(false)
}

init {
  atomic {
    has_entry[0] = true;
    has_hash[0] = true;
    run move_disk();
    run change_filter(0);
    run change_filter(1);
    run search()
  }
}
