// I3: the fate of one block while target A loses or misreads its store, and its peer B can have a
// corrupt copy. The system never destroys A's intact copy if B's was corrupt before A's fault.
//
// variant: NO_LINK           a deleted store has only the descriptor of its process
// variant: NO_EXIT_CHECK     B excludes A without verifying its own copy
// variant: NO_DEVICE_ID      a device that reads as zeros counts as new
// variant: EARLY_REMOVAL     the deleted store is removed before its replacement is in sync

#ifndef NO_EXIT_CHECK
#define NO_EXIT_CHECK false
#endif
#ifndef NO_DEVICE_ID
#define NO_DEVICE_ID false
#endif
#ifndef EARLY_REMOVAL
#define EARLY_REMOVAL false
#endif

bool is_a_running = true, is_a_in_sync = true;
bool has_name = true, has_link = true, has_descriptor = true;  // Of A's first store.
bool is_misread, is_formatted, has_replacement;
bool is_b_intact = true, is_b_verified;
bool has_fault, is_b_fault_earlier;
bool is_every_link_deleted;  // By the operator. No design then survives a SIGKILL.

#define has_first_store (!is_formatted && (has_name || has_link || has_descriptor))

inline begin_fault() {
  has_fault = true;
  is_b_fault_earlier = !is_b_intact
}

active proctype run_pair() {
#ifdef NO_LINK
  has_link = false;
#endif
  do
  :: d_step { is_b_intact -> is_b_intact = false }
  :: d_step { !has_fault -> begin_fault(); has_name = false }
  :: d_step {
       !has_fault && is_a_running -> begin_fault();
       has_name = false; has_link = false; is_every_link_deleted = true
     }
  :: d_step { !has_fault && !is_a_running -> begin_fault(); is_misread = true }
  :: d_step {  // SIGKILL.
       is_a_running && !is_every_link_deleted ->
       is_a_running = false; has_descriptor = false; is_a_in_sync = false
     }
  :: d_step {  // B reads its copy, and repairs it from an open store.
       has_fault && (is_b_intact || has_descriptor) ->
       is_b_intact = true; is_b_verified = true; is_b_fault_earlier = false
     }
  :: d_step {  // The exclusion, and the exit that follows it.
       has_descriptor && !has_name && (NO_EXIT_CHECK || is_b_verified) ->
       is_a_in_sync = false; is_a_running = false; has_descriptor = false
     }
  :: d_step {
       is_misread && (NO_DEVICE_ID || is_b_verified) ->
       is_formatted = true; has_replacement = true
     }
  :: d_step { !has_name && !is_a_running -> has_replacement = true }
  :: d_step { has_replacement && is_b_intact -> is_a_in_sync = true }
  :: d_step {
       has_replacement && !has_name && (EARLY_REMOVAL || is_a_in_sync) ->
       has_link = false
     }
  :: assert(has_first_store || !is_b_fault_earlier)
  od
}
