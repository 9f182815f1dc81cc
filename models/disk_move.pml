// A disk moves from the source pair to the destination pair while a client writes it
// (journal/rules/moves.md). Each pair ends the mover's epoch separately and at any step, which
// releases the mover's locks there and refuses its later changes. Another host settles whatever it
// finds, and a user may delete the disk. A content is the number of the last acknowledged write.
//
// variant: NO_FINAL_COPY the commit does not wait for the writes since the last pass
// variant: NO_FLUSH the commit does not wait for the destination's flush
// variant: NO_EXCLUSION another host can write to the source during the move
// variant: NO_SOURCE_LOCK a settlement reads the source without its maintenance lock
// variant: DELETE_ACTIVE a settlement deletes the destination even if it is no longer incoming
// variant: EARLY_DELETION the source is deleted before the destination is active
// variant: RESUME_IN_DOUBT the client resumes on the source although the commit may have happened

mtype = { absent, ordinary, incoming, moved };
mtype source = ordinary, destination = absent;
byte acknowledged, source_content, cached_content, destination_content;
bool has_source_epoch = true, has_destination_epoch = true;
bool is_source_locked, is_destination_locked;  // By the mover; the first also excludes other hosts.
bool is_paused, is_client_moved, is_deleted;
byte settler_count;  // Holders of the source's maintenance lock, other than the mover.

inline check_disk() {
  assert(source != ordinary || destination != ordinary);
  assert(source != ordinary || source_content == acknowledged);
  assert(destination != ordinary || destination_content == acknowledged);
  assert(is_deleted || source == ordinary || destination == ordinary ||
         (source == moved && destination == incoming && destination_content == acknowledged));
  assert(!is_deleted || (source != ordinary && destination != ordinary))
}

active proctype end_epochs() {
  do
  :: atomic { has_source_epoch -> has_source_epoch = false; is_source_locked = false }
  :: atomic { has_destination_epoch -> has_destination_epoch = false; is_destination_locked = false }
  od
}

// The client's open handle does not read the catalog.
active proctype write_locally() {
  do
  :: atomic { acknowledged < 3 && !is_paused && !is_client_moved && has_source_epoch ->
       assert(source == ordinary); acknowledged++; source_content = acknowledged }
  :: atomic { acknowledged < 3 && is_client_moved && has_destination_epoch ->
       assert(destination == ordinary); acknowledged++; destination_content = acknowledged }
  od
}

active proctype use_on_other_host() {
  do
#ifdef NO_EXCLUSION
  :: atomic { acknowledged < 3 && source == ordinary ->
#else
  :: atomic { acknowledged < 3 && source == ordinary && !is_source_locked ->
#endif
       acknowledged++; source_content = acknowledged }
  :: atomic { acknowledged < 3 && destination == ordinary && !is_destination_locked ->
       acknowledged++; destination_content = acknowledged }
  :: atomic { source == ordinary && !has_source_epoch && settler_count == 0 ->
       source = absent; is_deleted = true }
  :: atomic { destination == ordinary && !has_destination_epoch ->
       destination = absent; is_deleted = true }
  :: atomic { check_disk() }
  od
}

active proctype move_disk() {
  atomic { has_source_epoch && source == ordinary && settler_count == 0 -> is_source_locked = true }
  atomic { has_destination_epoch -> destination = incoming; is_destination_locked = true }
  cached_content = source_content;
  is_paused = true;
#ifndef NO_FINAL_COPY
  cached_content = source_content;
#endif
  if
  :: atomic { has_destination_epoch -> destination_content = cached_content }
#ifdef NO_FLUSH
  :: skip
#endif
  :: atomic { is_paused = false; is_source_locked = false; is_destination_locked = false }; goto done
  fi;
  atomic { has_source_epoch -> source = moved }  // The commit point.
#ifdef RESUME_IN_DOUBT
  if :: !has_destination_epoch -> is_paused = false; goto done :: skip fi;
#endif
#ifdef EARLY_DELETION
  atomic { has_source_epoch -> source = absent }
#endif
  atomic { has_destination_epoch -> destination = ordinary }
  is_client_moved = true;
  is_destination_locked = false;
  atomic { has_source_epoch -> source = absent; is_source_locked = false }
done: skip
}

// It may lose the source's lock, or crash, between any two steps.
active [2] proctype settle_move() {
  bool is_committed, has_lock;
  source == moved || destination == incoming;
#ifdef NO_SOURCE_LOCK
  is_committed = (source == moved);
#else
  atomic { !is_source_locked && settler_count == 0 -> settler_count++; has_lock = true }
  is_committed = (source == moved);
#endif
  if :: atomic { has_lock -> settler_count--; has_lock = false } :: skip fi;
  atomic {
    !is_destination_locked ->
    if
    :: destination == incoming -> destination = (is_committed -> ordinary : absent)
#ifdef DELETE_ACTIVE
    :: destination == ordinary && !is_committed -> destination = absent
#endif
    :: else
    fi
  }
  atomic {
    if :: has_lock && is_committed -> source = absent :: skip fi;
    settler_count = settler_count - has_lock
  }
}
