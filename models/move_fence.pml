// `host fence` fences the pairs in any order, while the host rejoins them and moves a disk with its
// client between them (journal/rules/moves.md). The client must be stale when the command returns.
//
// variant: NO_REPEAT the command does not repeat after a move in an epoch that is not revoked
// variant: NO_EPOCH_CHECK a client is transferred although the destination's epoch has ended

byte epoch[2] = 1, revoked_epoch[2], move_epoch[2];
byte client_pair;
bool is_stale;

active proctype move_disk() {
  byte move_count, destination, destination_epoch;
  do
  :: move_count < 3 ->
     move_count++;
     atomic {
       !is_stale -> destination = 1 - client_pair;
       destination_epoch = epoch[destination];
       move_epoch[destination] = destination_epoch
     }
     atomic {
       if
#ifdef NO_EPOCH_CHECK
       :: !is_stale -> client_pair = destination
#else
       :: !is_stale && epoch[destination] == destination_epoch -> client_pair = destination
#endif
       :: skip
       fi
     }
  od
}

inline fence_pair(pair) {
  atomic { revoked_epoch[pair] = epoch[pair]; epoch[pair]++; is_stale = is_stale || client_pair == pair }
}

active proctype fence_host() {
  bool must_repeat;
  byte first;
  do
  :: if :: first = 0 :: first = 1 fi;
     fence_pair(first);
     fence_pair(1 - first);
     must_repeat = move_epoch[0] > revoked_epoch[0];
     must_repeat = must_repeat || move_epoch[1] > revoked_epoch[1];
#ifdef NO_REPEAT
     must_repeat = false;
#endif
     if :: !must_repeat -> break :: else fi
  od;
  assert(is_stale)
}
