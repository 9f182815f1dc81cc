// The settlement of an interrupted move after `force` or `pair reset` has rolled back either pair
// (journal/bugs/K790-reset-during-move.md). disk_move.pml has the locks, and the writes of clients.
//
// variant: TRUST_ABSENCE a missing source entry proves the commit if the destination was rolled back
// variant: TRUST_SOURCE the source proves an abort even if it was rolled back

mtype = { absent, ordinary, incoming, moved, unverified };
mtype source = ordinary, destination = absent;
bool is_copy_complete, is_source_rolled_back, is_destination_rolled_back, is_deleted;

active proctype run_history() {
  bool was_committed;
  do  // The mover, until its epoch ends.
  :: source == ordinary && destination == absent -> destination = incoming
  :: destination == incoming && !is_copy_complete -> is_copy_complete = true
  :: source == ordinary && is_copy_complete -> source = moved; was_committed = true
  :: source == moved && destination == incoming -> destination = ordinary
  :: source == moved && destination == ordinary -> source = absent
  :: break
  od;
  if :: source == ordinary -> source = absent; is_deleted = true :: skip fi;

  if  // Each rollback returns to an earlier state of its pair. A reset leaves nothing.
  :: is_source_rolled_back = true;
     if :: source = absent :: source = ordinary :: was_committed -> source = moved fi
  :: skip
  fi;
  if
  :: is_destination_rolled_back = true;
     if
     :: destination = absent
     :: destination != absent -> destination = incoming; is_copy_complete = false
     :: destination != absent -> destination = incoming
     :: skip
     fi
  :: skip
  fi;

  bool had_copy = (destination == incoming), is_aborted;
#ifdef TRUST_SOURCE
  is_aborted = !is_destination_rolled_back || source == ordinary;
#else
  is_aborted = !is_source_rolled_back && (!is_destination_rolled_back || source == ordinary);
#endif
  if
  :: source == moved && is_destination_rolled_back && destination != ordinary ->
       source = ordinary; destination = absent
  :: source == moved && (!is_destination_rolled_back || destination == ordinary) ->
       source = absent; destination = ordinary
  :: source != moved && had_copy ->
#ifdef TRUST_ABSENCE
       destination = (is_destination_rolled_back && source == absent -> ordinary :
                      (is_aborted -> absent : unverified))
#else
       destination = (is_aborted -> absent : unverified)
#endif
  :: else
  fi;

  // No unfinished copy has the disk's name, and the settlement does not delete the last copy.
  assert(destination != ordinary || is_copy_complete);
  assert(!had_copy || is_deleted || source == ordinary || destination != absent);
  // Without a rollback, nothing is left for the operator.
  assert(destination != unverified || is_source_rolled_back || is_destination_rolled_back)
}
