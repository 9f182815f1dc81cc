// I7 when an open skips the hosts that only read the disk. A client of host X sends its first write
// and closes its connection at any time; X may be slow. The write never takes effect after an open
// on host Y that began after that close. X also opens the disk for another client at any time.
//
// variant: NO_NOTICE         the grant of the writable lock does not report skipped probes
// variant: NO_OWN_NOTICE     X's own probe forgets the probes that have skipped X
// variant: NO_SESSION_RULE   a notice counts as delivered although its session has ended

mtype = { notice, probe, grant };
chan to_host = [4] of { mtype };

// The lock master.
bool is_unprobed = true, is_requested, is_granted, is_awaited;
// Host X.
bool is_closed, is_writable, was_skipped, is_write_finished, owes_answer;
// Host Y.
bool is_open_started, is_open_after_close, is_probe_sent, is_open_complete;
bool has_own_probe, has_session_ended;

active proctype run_cluster() {
  do
  :: d_step { !is_closed -> is_closed = true }
  :: d_step { !is_open_started -> is_open_started = true; is_open_after_close = is_closed }
  :: d_step {
       is_open_started && !is_probe_sent ->
       is_probe_sent = true;
       is_unprobed = false;
       if
       :: is_granted -> is_awaited = true; to_host!probe
       :: else
       fi
     }
  :: d_step { is_probe_sent && !is_awaited && !is_open_complete -> is_open_complete = true }
  :: d_step {
       !has_own_probe ->
       has_own_probe = true;
#ifndef NO_OWN_NOTICE
       if
       :: !is_unprobed -> to_host!notice
       :: else
       fi;
#endif
       is_unprobed = true
     }
  :: d_step { !is_requested -> is_requested = true }
  :: d_step {
       is_requested && !is_granted ->
       is_granted = true;
#ifndef NO_NOTICE
       if
       :: !is_unprobed -> to_host!notice
       :: else
       fi;
#endif
       to_host!grant
     }
  // X reclaims only a lock whose grant it has received, and the master repeats an awaited probe.
  :: atomic {
       !has_session_ended ->
       has_session_ended = true;
       do
       :: nempty(to_host) -> to_host?_
       :: empty(to_host) -> break
       od;
       is_granted = is_writable;
#ifndef NO_SESSION_RULE
       is_unprobed = false;
#endif
       if
       :: is_awaited -> to_host!probe
       :: else
       fi
     }
  :: atomic { to_host?notice -> was_skipped = was_skipped || (is_closed && !is_writable) }
  :: atomic {
       to_host?probe ->
       was_skipped = was_skipped || (is_closed && !is_writable);
       owes_answer = true
     }
  :: atomic { to_host?grant -> is_writable = true }
  :: d_step {
       owes_answer && (!is_closed || is_write_finished) -> owes_answer = false; is_awaited = false
     }
  :: d_step {
       is_writable && !is_write_finished ->
       is_write_finished = true;
       assert(was_skipped || !(is_open_complete && is_open_after_close))
     }
  od
}
