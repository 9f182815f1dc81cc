// A host that crashes at any step, and its successor, which drains the crash log under the old epoch.
//
// Checked:
// - P3, S2: no write is applied after the bump, and the lock passes on only by a release or the bump.
// - P5: a drained write never overwrites the write of another host.
// - P7: an attachment that resumes reads its last acknowledged write, or an unanswered later one.
// - I19: the metadata shard applies each write once and in order, and a journal block after them.
//
// There is one data block, whose values increase, and a journal. The primary
// can lose its locks by a failover, and the successor can reclaim them, and can crash too.
// resumption.pml has the rest.
//
// variant: RETIRE_BEFORE_PUBLISH   an overwrite frees the old entry before it publishes the new one
// variant: RELEASE_BEFORE_RETIRE   the lock is released while its entry is still published
// variant: RETIRE_AT_SEND          an entry is freed when its block is sent
// variant: NO_EPOCH_TEST           the primary applies a write of an ended epoch
// variant: NO_DRAIN_TEST           an attachment resumes although the drain has failed
// variant: REUSE_SEQUENCE          the drain numbers data from the committed sequence
// variant: RENUMBER_METADATA       the drain gives sent metadata writes new sequences
// variant: EMPTY_AT_FENCE          a fence empties the log, and leaves it valid

#define MAX_VALUE 3
#define RIVAL_VALUE 9
#define DRAIN_SEQUENCE 20

// The cluster.
byte epoch = 1, stored_value, data_sequence, metadata_value, metadata_sequence, session = 1;
bool is_fencing, has_lock = true, has_rival_written, awaits_reclaim;

// The crash log. A slot holds a value, or zero if it is free.
byte slots[2], logged_metadata_sequence, committed_metadata_sequence, committed_sequence;
byte journal_value, drain_count;
bool is_valid = true, is_drained;

// The first process, its messages in flight, and its client.
bool is_alive = true, is_dirty, may_write = true;
byte last_value, acknowledged_value, sent_value, sent_sequence, sent_metadata_sequence;
byte acknowledged_metadata;

#ifdef NO_EPOCH_TEST
#define is_accepted(number) (session == number)
#else
#define is_accepted(number) (session == number && epoch == 1 && !is_fencing)
#endif

inline apply_data(sequence, value) {
  if
  :: sequence > data_sequence ->
     assert(epoch == 1 && !has_rival_written);
     data_sequence = sequence; stored_value = value
  :: else
  fi
}

inline apply_metadata(sequence, value) {
  if
  :: sequence > metadata_sequence ->
     assert(epoch == 1 && value == metadata_value + 1);
     metadata_sequence = sequence; metadata_value = value
  :: else
  fi
}

// Each statement is one store, and a crash can follow it.
active proctype Host() provided (is_alive) {
  bit slot;
  do
  :: may_write && last_value < MAX_VALUE ->
     last_value++;
#ifdef RETIRE_BEFORE_PUBLISH
     slots[slot] = 0; slots[1 - slot] = last_value;
#else
     slots[1 - slot] = last_value; slots[slot] = 0;
#endif
     d_step { slot = 1 - slot; is_dirty = true; acknowledged_value = last_value }
  :: is_dirty && sent_value == 0 ->
#ifdef RETIRE_AT_SEND
     slots[slot] = 0;
#endif
     d_step { is_dirty = false; sent_value = last_value; sent_sequence++ }
  :: sent_value != 0 && data_sequence == sent_sequence ->  // The commit notice.
     d_step { sent_value = 0; committed_sequence = sent_sequence }
#ifdef RELEASE_BEFORE_RETIRE
     if
     :: d_step { !is_dirty; may_write = false; has_lock = false }
     :: skip
     fi;
#endif
     slots[slot] = (is_dirty -> slots[slot] : 0)
  :: d_step { may_write && !is_dirty && sent_value == 0; may_write = false; has_lock = false }
  :: journal_value == 0 && acknowledged_metadata < 2 ->
     journal_value = acknowledged_metadata + 1;
     acknowledged_metadata++
  :: journal_value != 0 ->  // The entry of the sent write replaces that of the dirty block.
     d_step { logged_metadata_sequence++; journal_value = 0 }
     sent_metadata_sequence++
  :: d_step {
       committed_metadata_sequence < metadata_sequence;
       committed_metadata_sequence = metadata_sequence
     }
  :: is_fencing ->
#ifdef EMPTY_AT_FENCE
     slots[slot] = 0;
#else
     is_valid = false;
#endif
     break
  od
}

active proctype Primary() {
  do
  :: d_step { sent_value != 0 && is_accepted(1) && has_lock; apply_data(sent_sequence, sent_value) }
  :: d_step {
       metadata_sequence < sent_metadata_sequence && is_accepted(1);
       apply_metadata(metadata_sequence + 1, metadata_value + 1)
     }
  :: d_step {  // Another host writes, and the lock may return by a grant that nobody has used.
       !has_lock && !has_rival_written && ((!may_write && !awaits_reclaim) || epoch == 2);
       has_rival_written = true; stored_value = RIVAL_VALUE;
       if
       :: epoch == 1 -> has_lock = true
       :: else
       fi
     }
  :: d_step { has_lock && !is_alive; has_lock = false; awaits_reclaim = true }  // A failover.
  :: d_step { epoch == 1 && !is_fencing; is_fencing = true }
  :: d_step { is_fencing; is_fencing = false; epoch = 2; has_lock = false }
  od
}

active proctype Successor() {
  byte next, newest_value;
  is_alive = false;
  newest_value = (slots[0] > slots[1] -> slots[0] : slots[1]);
restart:
  if
  :: is_valid && !is_drained && drain_count < 2 ->
     drain_count++;
     session = drain_count + 1;
     next = committed_metadata_sequence + 1;
     do
     :: d_step {
          next <= logged_metadata_sequence && is_accepted(drain_count + 1);
#ifdef RENUMBER_METADATA
          apply_metadata(DRAIN_SEQUENCE - 5 + next, next);
#else
          apply_metadata(next, next);
#endif
          next++
        }
     :: next > logged_metadata_sequence -> break
     :: goto restart
     od;
     if
     :: journal_value == 0
     :: d_step {
          journal_value != 0 && is_accepted(drain_count + 1);
          apply_metadata(DRAIN_SEQUENCE, journal_value)
        }
     :: goto restart
     fi;
     if
     :: d_step { newest_value != 0 && awaits_reclaim && is_accepted(drain_count + 1); has_lock = true }
     :: skip
     fi;
     if
     :: newest_value == 0
     :: d_step {
          newest_value != 0 && is_accepted(drain_count + 1) && has_lock;
#ifdef REUSE_SEQUENCE
          apply_data(committed_sequence + 1, newest_value)
#else
          apply_data(DRAIN_SEQUENCE, newest_value)
#endif
        }
     :: goto restart
     fi;
     if
     :: is_drained = true
     :: skip
     fi;
     goto restart
  :: epoch == 2  // The join.
  fi;
#ifdef NO_DRAIN_TEST
  is_drained = true;
#endif
  assert(!is_drained || stored_value >= acknowledged_value);
  assert(!is_drained || metadata_value >= acknowledged_metadata)
}
