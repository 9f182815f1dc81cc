// The copy phase of a resync while writes and discards continue (I15).
//
// Checked: when the copy ends, the joiner's blocks equal the source's committed blocks.
//
// Each of the two blocks stands for an extent. A read returns the version at its start and
// completes at any later time. The session may break once; the joiner then keeps whatever it has
// installed. The source may drop its uncommitted record, as a restart does. The cursor may be
// rewound once; the blocks that it had passed are then compared with the LSN of the rewind. The
// source may send its cursor once; the next session continues from it if the joiner has received it.
//
// variant: NO_FORWARDING         records that commit behind the cursor are not sent
// variant: KEEP_SUPERSEDED_READ  a read is sent although a newer version was forwarded
// variant: SKIP_DISCARDS         the copy leaves out blocks that were discarded
// variant: FORWARD_UNCOMMITTED   records are forwarded when they are appended
// variant: ADVANCE_BASE_EARLY    an interrupted resync continues from the LSN at which it began
// variant: REWIND_SKIPS_DISCARDS a full copy leaves out discards even after a rewind
// variant: CURSOR_BEFORE_DATA    a saved cursor overtakes the blocks that were sent before it
// variant: REWIND_PAST_READS     a rewind counts a block as passed although its read is dropped

#define BLOCK_COUNT 2
#define MAX_RECORDS 3
#define DISCARDED 0
#define INITIAL 100
#define FIRST_UNSENT (is_reading[0] -> 0 : (is_reading[1] -> 1 : cursor))

byte source[BLOCK_COUNT] = INITIAL;
byte changed_lsn[BLOCK_COUNT];
byte committed_lsn;
byte record_count;
bool has_uncommitted;
byte uncommitted_block;
byte uncommitted_value;

bool is_copying;
byte cursor;
bool is_reading[BLOCK_COUNT];
byte read_value[BLOCK_COUNT];
bool was_interrupted;

byte joiner[BLOCK_COUNT] = INITIAL;
byte base_lsn;
bool is_full_copy;  // The joiner starts each session empty.
bool was_rewound;
byte passed_end;
byte rewind_lsn;
byte start_lsn;
bool was_cursor_sent;
bool has_cursor;  // On the joiner.
byte saved_end;
byte saved_lsn;

chan link = [MAX_RECORDS + 2 * BLOCK_COUNT + 1] of { byte, byte };
byte block;
byte value;

inline forward_record() {
  if
  :: is_copying && uncommitted_block < cursor ->
#ifndef KEEP_SUPERSEDED_READ
     is_reading[uncommitted_block] = false;
#endif
     link ! uncommitted_block, uncommitted_value
  :: else
  fi
}

inline append_record() {
  record_count++;
  has_uncommitted = true;
  select (uncommitted_block : 0 .. BLOCK_COUNT - 1);
  if
  :: uncommitted_value = record_count
  :: uncommitted_value = DISCARDED
  fi;
#ifdef FORWARD_UNCOMMITTED
  forward_record()
#endif
}

inline commit_record() {
  has_uncommitted = false;
  committed_lsn++;
  source[uncommitted_block] = uncommitted_value;
  changed_lsn[uncommitted_block] = committed_lsn;
#ifndef NO_FORWARDING
  forward_record()
#endif
}

inline advance_cursor() {
  if
  :: cursor < passed_end -> is_reading[cursor] = changed_lsn[cursor] > rewind_lsn
  :: cursor >= passed_end && !is_full_copy -> is_reading[cursor] = changed_lsn[cursor] > base_lsn
#ifdef REWIND_SKIPS_DISCARDS
  :: else -> is_reading[cursor] = source[cursor] != DISCARDED
#else
  :: else -> is_reading[cursor] = source[cursor] != DISCARDED || was_rewound || has_cursor
#endif
  fi;
#ifdef SKIP_DISCARDS
  is_reading[cursor] = is_reading[cursor] && source[cursor] != DISCARDED;
#endif
  read_value[cursor] = source[cursor];
  cursor++
}

inline finish_read(index) {
  is_reading[index] = false;
  link ! index, read_value[index]
}

inline begin_session() {
  is_copying = true;
  start_lsn = committed_lsn;
  if
  :: is_full_copy && !has_cursor -> joiner[0] = DISCARDED; joiner[1] = DISCARDED
  :: else
  fi
}

inline rewind_cursor() {
  was_rewound = true;
  rewind_lsn = committed_lsn;
#ifdef REWIND_PAST_READS
  passed_end = cursor;
#else
  passed_end = FIRST_UNSENT;
#endif
  cursor = 0;
  is_reading[0] = false;
  is_reading[1] = false
}

// A message with a block index from BLOCK_COUNT on is a cursor.
inline save_cursor() {
  was_cursor_sent = true;
#ifdef CURSOR_BEFORE_DATA
  has_cursor = true;
  saved_end = FIRST_UNSENT;
  saved_lsn = committed_lsn
#else
  link ! BLOCK_COUNT + FIRST_UNSENT, committed_lsn
#endif
}

inline apply_message() {
  if
  :: block < BLOCK_COUNT -> joiner[block] = value
  :: else -> has_cursor = true; saved_end = block - BLOCK_COUNT; saved_lsn = value
  fi;
  block = 0;
  value = 0
}

inline break_session() {
  was_interrupted = true;
  is_copying = false;
  passed_end = saved_end;
  rewind_lsn = saved_lsn;
  cursor = 0;
  is_reading[0] = false;
  is_reading[1] = false;
#ifdef ADVANCE_BASE_EARLY
  base_lsn = start_lsn;
#endif
  do
  :: nempty(link) -> link ? _, _
  :: empty(link) -> break
  od;
  if
  :: has_uncommitted = false
  :: true
  fi
}

init {
  select (is_full_copy : 0 .. 1);
  do
  :: atomic { !has_uncommitted && record_count < MAX_RECORDS -> append_record() }
  :: atomic { has_uncommitted -> commit_record() }
  :: atomic { !is_copying -> begin_session() }
  :: atomic { is_copying && cursor < BLOCK_COUNT -> advance_cursor() }
  :: atomic { is_reading[0] -> finish_read(0) }
  :: atomic { is_reading[1] -> finish_read(1) }
  :: atomic { link ? block, value -> apply_message() }
  :: atomic { is_copying && !was_interrupted && !was_cursor_sent -> save_cursor() }
  :: atomic { is_copying && !was_rewound -> rewind_cursor() }
  :: atomic { is_copying && !was_interrupted -> break_session() }
  :: atomic {
       cursor == BLOCK_COUNT && !is_reading[0] && !is_reading[1] && len(link) == 0 &&
       !has_uncommitted -> assert(joiner[0] == source[0] && joiner[1] == source[1])
     }
  od
}
