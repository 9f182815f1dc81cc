// The first write through a plain export name (I6): three clients, each on a host of its own, in the
// order of their opens.
//
// Checked: the header never stops naming a client that has written and is connected, or that waits
// for the clean restart of its host.
//
// Each test of a claim or a reservation is a step of its own, and a client's copy of the header may
// be old. Waiting and refusing only repeat or end an attempt, so they are not modelled.
//
// Assumed: a host does not start and stop again during the three tests of one attempt. Otherwise its
// writer, whose writes are committed, becomes stale (journal/plain-export-names.md).
//
// variant: NO_CLAIM_TEST          a first write ignores the claims of older writers
// variant: UNCONDITIONAL_RECORD   the header's update does not compare the revision
// variant: CLAIM_AFTER_RECORD     a writer takes its claim after the header names it
// variant: NO_RESERVATION_TEST    the writer of a stopped host counts as disconnected
// variant: NO_SECOND_CLAIM_TEST   the claims are not tested again after the reservation

#define CLIENT_COUNT 3
#define NOBODY CLIENT_COUNT

// Each client is recorded at most once, so this also serves as the header's revision.
byte recorded_writer = NOBODY;
bool has_claim[CLIENT_COUNT];
bool is_reserved[CLIENT_COUNT + 1];
bool is_live_writer[CLIENT_COUNT + 1];

#ifdef NO_CLAIM_TEST
#define has_older_claim false
#else
#define has_older_claim ((_pid > 0 && has_claim[0]) || (_pid > 1 && has_claim[1]))
#endif
#ifdef UNCONDITIONAL_RECORD
#define is_record_unchanged true
#else
#define is_record_unchanged (recorded_writer == known_writer)
#endif
#define is_superseded (recorded_writer != NOBODY && recorded_writer > _pid)

inline retry_if(condition) {
  if
  :: condition -> goto attempt
  :: else
  fi
}

active [CLIENT_COUNT] proctype client() {
  byte known_writer = NOBODY;

attempt:
  if
  :: known_writer = recorded_writer
  :: skip
  fi;
  retry_if(has_older_claim);
#ifndef NO_RESERVATION_TEST
  retry_if(is_reserved[known_writer]);
#endif
#ifndef NO_SECOND_CLAIM_TEST
  retry_if(has_older_claim);
#endif
#ifndef CLAIM_AFTER_RECORD
  has_claim[_pid] = true;
#endif
  atomic {
    if
    :: is_record_unchanged && !is_superseded ->
       assert(!is_live_writer[recorded_writer]);
       recorded_writer = _pid;
       is_live_writer[_pid] = true
    :: else ->
       has_claim[_pid] = false;
       goto attempt
    fi
  }
  has_claim[_pid] = true;

  // A clean stop and the restart.
  is_reserved[_pid] = true;
  has_claim[_pid] = false;
  has_claim[_pid] = true;
  is_reserved[_pid] = false;

  // A disconnect or a fence.
  is_live_writer[_pid] = false;
  has_claim[_pid] = false
}
