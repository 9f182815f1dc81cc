// One spare and two pairs. Each pair has a survivor and an old target, which can fail, resync and
// return at any time. Requests are delayed and repeated without limit, and the spare can crash.
//
// Checked: the spare replaces at most one target; a replacement retires neither a commit that the
// survivor lacks nor a block's only intact copy; the blank spare is never in sync; and a replaced
// target never is again, also after a cold start, in which addresses are not checked.
//
// variant: VOLATILE_CLAIM        A crash makes the spare forget its claim.
// variant: REFUSAL_KEEPS_REVISION A refusal ends the claim, but does not void its request.
// variant: UNCONFIRMED_EXCLUSION An excluded target is replaced before its survivor has served.
// variant: NO_VERIFICATION       The survivor's copy is not verified.
// variant: KEEP_SHARD_REVISION   A replacement does not void a pending add_peer request.
// variant: NO_NAME_CHECK         A cold start accepts the replaced target.

#define PAIR_COUNT 2
#define MAX_REVISION 2
#define NO_CLAIM 255

#define IN_SYNC 0
#define UNCONFIRMED 1
#define EXCLUDED 2

byte state[PAIR_COUNT];  // Of the target that the view names.
bool is_replaced[PAIR_COUNT];
byte operator_revision[PAIR_COUNT];
byte request_mask[PAIR_COUNT];         // Bit r is set if a request for revision r is in transit.
bool is_addition_pending[PAIR_COUNT];  // An add_peer request for the current shard revision.
bool is_survivor_behind[PAIR_COUNT], is_survivor_corrupt[PAIR_COUNT], is_verified[PAIR_COUNT];
bool has_spare_data[PAIR_COUNT];
byte claimed_pair = NO_CLAIM, claimed_revision;

#ifdef UNCONFIRMED_EXCLUSION
#define IS_EXCLUDED (state[pair] != IN_SYNC)
#else
#define IS_EXCLUDED (state[pair] == EXCLUDED)
#endif

#ifdef NO_VERIFICATION
#define IS_VERIFIED true
#else
#define IS_VERIFIED is_verified[pair]
#endif

#ifdef NO_NAME_CHECK
#define IS_OLD_TARGET_HEARD true
#else
#define IS_OLD_TARGET_HEARD (!is_replaced[pair])
#endif

#define HAS_CURRENT_REQUEST (request_mask[pair] >> operator_revision[pair] & 1)

proctype run_pair(byte pair) {
  do
  :: atomic {  // The survivor's disk may be an old copy until it has served alone.
       state[pair] == IN_SYNC && !is_replaced[pair] ->
       state[pair] = UNCONFIRMED;
       if :: is_survivor_behind[pair] = true :: skip fi;
       if :: is_survivor_corrupt[pair] = true :: skip fi
     }
  :: d_step { state[pair] == UNCONFIRMED && !is_survivor_behind[pair] -> state[pair] = EXCLUDED }
  :: d_step { state[pair] != IN_SYNC && !is_survivor_corrupt[pair] -> is_verified[pair] = true }
  :: d_step {  // The old target returns, repairs the survivor, and completes a resync.
       state[pair] == EXCLUDED && IS_OLD_TARGET_HEARD ->
       assert(!is_replaced[pair]);
       is_survivor_corrupt[pair] = false;
       is_addition_pending[pair] = true
     }
  :: d_step { is_replaced[pair] -> has_spare_data[pair] = true; is_addition_pending[pair] = true }
  :: d_step {
       is_addition_pending[pair] ->
       assert(!is_replaced[pair] || has_spare_data[pair]);
       is_addition_pending[pair] = false;
       is_verified[pair] = false;
       state[pair] = IN_SYNC
     }
  :: d_step {
       HAS_CURRENT_REQUEST && !is_replaced[pair] && IS_EXCLUDED && IS_VERIFIED ->
       assert(!is_replaced[1 - pair] && !is_survivor_behind[pair] && !is_survivor_corrupt[pair]);
       is_replaced[pair] = true;
#ifndef KEEP_SHARD_REVISION
       is_addition_pending[pair] = false;
#endif
       operator_revision[pair]++
     }
  :: d_step {  // A refusal.
       HAS_CURRENT_REQUEST && !is_replaced[pair] ->
#ifdef REFUSAL_KEEPS_REVISION
       claimed_pair = (claimed_pair == pair -> NO_CLAIM : claimed_pair)
#else
       operator_revision[pair]++
#endif
     }
  // The steps of the spare.
  :: d_step {
       claimed_pair == NO_CLAIM && !is_replaced[pair] && operator_revision[pair] < MAX_REVISION ->
       claimed_pair = pair;
       claimed_revision = operator_revision[pair];
       request_mask[pair] = request_mask[pair] | 1 << claimed_revision
     }
  :: d_step {
       claimed_pair == pair && !is_replaced[pair] && operator_revision[pair] != claimed_revision ->
       claimed_pair = NO_CLAIM
     }
#ifdef VOLATILE_CLAIM
  :: claimed_pair = NO_CLAIM
#endif
  od
}

init {
  atomic { run run_pair(0); run run_pair(1) }
}
