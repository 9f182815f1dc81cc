// An owner that resumes after a fence of its host, and a rival that takes its disk while it is dead.
//
// Checked:
// - The owner reads its last acknowledged write, or an unanswered later one (P5, P7).
// - It has no success after `host fence` has returned.
// - A rival never displaces an owner that has resumed and still runs, and reads its own writes.
//
// The owner's client reconnects without end, and need not repeat an unanswered write. Its host can
// lose the lease, be fenced and crash at any time.
//
// variant: NO_COMMIT_TEST      an attachment resumes although an acknowledged write is not committed
// variant: TEST_AFTER_DISCARD  the host looks for dirty data after it has dropped its cache
// variant: COUNT_AT_COMMIT     a commit is credited with the writes that were acknowledged during it
// variant: NO_HEADER_TEST      an attachment resumes although the header names another owner
// variant: NO_HEADER_UPDATE    a resumption leaves the header unchanged
// variant: NO_REVOCATION_TEST  an attachment resumes after `host fence`
// variant: NO_REGISTRY_SAVE    an attachment serves while the registry lists it as suspended

#define MAX_VALUE 3
#define MAX_EPOCH 3
#define RIVAL_VALUE 9

mtype = { open, suspended, stale };

// The cluster.
byte epoch = 1, revoked_epoch, stored_value, resume_count;
bool is_fencing, is_owner = true, has_claim = true, has_host_fence_returned;

// The owner's host. `host_epoch` is zero between two epochs.
byte host_epoch = 1, registry_epoch = 1, cached_value, sent_value;
byte reply_count, committed_reply_count, sent_reply_count;
bool has_lease = true, is_serving = true, is_dirty, is_sending, has_request;
mtype state = open, saved_state = open;

// The owner's client.
byte acknowledged_value, last_value;

#define is_current (host_epoch == epoch)
#define may_commit (is_current && !is_fencing)
#define may_reply (is_serving && has_lease && state == open)

inline drop_cache() {
  is_dirty = false; is_sending = false; has_request = false; is_serving = false; has_lease = false;
  reply_count = 0; committed_reply_count = 0; sent_reply_count = 0; sent_value = 0; cached_value = 0;
  host_epoch = 0
}

active proctype Owner() {
  byte value;
  do
  :: d_step {  // A write needs no lease until its reply.
       is_serving && state == open && !has_request && last_value < MAX_VALUE;
       last_value++; cached_value = last_value; is_dirty = true; has_request = true
     }
  :: d_step {
       has_request && may_reply;
       assert(!has_host_fence_returned);
       has_request = false; acknowledged_value = last_value; reply_count++
     }
  :: d_step {  // A read.
       may_reply;
       value = (is_dirty -> cached_value : (is_sending -> sent_value : stored_value));
       assert(!has_host_fence_returned && acknowledged_value <= value && value <= last_value);
       value = 0
     }
  :: d_step {  // A flush or the write-back.
       is_dirty && !is_sending;
       is_dirty = false; is_sending = true; sent_value = cached_value; sent_reply_count = reply_count
     }
  :: d_step { is_sending && may_commit; stored_value = sent_value }
  :: d_step {  // The commit notice.
       is_sending && stored_value == sent_value;
       is_sending = false;
#ifdef COUNT_AT_COMMIT
       committed_reply_count = reply_count
#else
       committed_reply_count = sent_reply_count
#endif
     }
  :: d_step { has_lease; has_lease = false }
  :: d_step { !has_lease && may_commit; has_lease = true }
  :: d_step {  // The host learns of its fence.
       host_epoch != 0 && !may_commit;
#ifdef TEST_AFTER_DISCARD
       is_dirty = false; is_sending = false;
#endif
       if
       :: state == open ->
#ifdef NO_COMMIT_TEST
          state = suspended
#else
          state = (committed_reply_count == reply_count || !(is_dirty || is_sending) -> suspended : stale)
#endif
       :: else
       fi;
       drop_cache()
     }
  :: d_step { host_epoch == 0; saved_state = state }
  :: d_step {  // A crash.
       state = (saved_state == open -> stale : saved_state);
       drop_cache()
     }
  :: d_step {  // A join. The previous epoch has ended.
       host_epoch == 0 && !is_fencing && registry_epoch < epoch;
       host_epoch = epoch;
#ifndef NO_REVOCATION_TEST
       state = (registry_epoch <= revoked_epoch -> stale : state);
#endif
       saved_state = state; registry_epoch = epoch
     }
  :: d_step { may_commit && state == suspended && !has_claim; has_claim = true }
  :: d_step {
       may_commit && state == suspended && has_claim;
#ifdef NO_HEADER_TEST
       state = open;
#else
       state = (is_owner -> open : stale);
#endif
#ifndef NO_HEADER_UPDATE
       resume_count++
#endif
     }
  :: d_step {
       may_commit && state == open && !is_serving;
#ifndef NO_REGISTRY_SAVE
       saved_state = open;
#endif
       is_serving = true
     }
  od
}

active proctype Monitors() {
  do
  :: d_step { !is_fencing && epoch < MAX_EPOCH; is_fencing = true }
  :: d_step {  // `host fence`
       revoked_epoch == 0 && epoch < MAX_EPOCH; revoked_epoch = epoch; is_fencing = true
     }
  :: d_step {  // I2
       is_fencing && !has_lease;
       has_host_fence_returned = revoked_epoch != 0; is_fencing = false; has_claim = false; epoch++
     }
  od
}

active proctype Rival() {
  byte seen_count;
  seen_count = resume_count;
  !has_claim;
  d_step {
    resume_count == seen_count;
    assert(!(is_serving && is_current));
    is_owner = false
  }
  // The probe ends when the owner's host has obeyed the header, or has no epoch.
  d_step { state = (is_current -> stale : state); stored_value = RIVAL_VALUE }
  assert(stored_value == RIVAL_VALUE)
}
