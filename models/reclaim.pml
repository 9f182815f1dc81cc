// Lock reclaim after a failover (I10): two hosts, one exclusive lock and three shard epochs.
//
// Checked: two hosts that are not fenced never hold the lock together, so failover needs no lease
// wait.
//
// A replaced primary is never told, and keeps granting. Hosts adopt epochs late and may skip one.
// A release or a grant may stay in flight across any number of failovers.
//
// variant: GRANT_BEFORE_RECLAIM   a new primary does not wait for every host
// variant: ACCEPT_OLD_GRANT       a host accepts a grant of an epoch that it has left
// variant: NO_RECLAIM             a host does not report the lock that it holds
// variant: DROP_BEFORE_FENCED     a primary stops waiting for a host that is only `fencing` (I5)

#define EPOCH_COUNT 3
#define NOBODY 2

mtype = { running, fencing, fenced };

typedef Primary {
  byte holder;
  bool has_reclaimed[2];
  bool is_grant_in_flight[2];
  bool is_release_in_flight[2]
};

Primary primaries[EPOCH_COUNT];
byte view_epoch;
mtype host_state[2] = running;
byte adopted_epoch[2];
bool holds_lock[2];

bit host;
byte epoch;

#define master primaries[epoch]
#ifdef DROP_BEFORE_FENCED
#define is_gone(h) (host_state[h] != running)
#else
#define is_gone(h) (host_state[h] == fenced)
#endif
#ifdef GRANT_BEFORE_RECLAIM
#define is_recovered master.has_reclaimed[host]
#else
#define is_recovered (master.has_reclaimed[host] && (master.has_reclaimed[1 - host] || is_gone(1 - host)))
#endif
#ifdef ACCEPT_OLD_GRANT
#define accepts_grant true
#else
#define accepts_grant (adopted_epoch[host] == epoch)
#endif

inline take_step() {
  if
  :: view_epoch + 1 < EPOCH_COUNT -> view_epoch++
  :: host_state[host] == running -> host_state[host] = fencing
  // I2: the lease is over, so the host uses no lock again.
  :: host_state[host] == fencing -> host_state[host] = fenced
  :: adopted_epoch[host] < epoch -> adopted_epoch[host] = epoch
  :: adopted_epoch[host] == epoch && !master.has_reclaimed[host] && host_state[host] != fenced ->
     master.has_reclaimed[host] = true;
#ifndef NO_RECLAIM
     master.holder = (holds_lock[host] -> host : master.holder)
#endif
  :: master.holder == NOBODY && is_recovered && host_state[host] == running ->
     master.holder = host;
     master.is_grant_in_flight[host] = true
  :: master.is_grant_in_flight[host] ->
     master.is_grant_in_flight[host] = false;
     holds_lock[host] = holds_lock[host] || accepts_grant
  :: holds_lock[host] && adopted_epoch[host] == epoch ->
     holds_lock[host] = false;
     master.is_release_in_flight[host] = master.has_reclaimed[host]
  :: master.is_release_in_flight[host] ->
     master.is_release_in_flight[host] = false;
     master.holder = (master.holder == host -> NOBODY : master.holder)
  :: master.holder == host && is_gone(host) -> master.holder = NOBODY
  :: else
  fi
}

init {
  atomic {
    for (epoch : 0 .. EPOCH_COUNT - 1) {
      master.holder = NOBODY
    }
  }
  do
  :: atomic {
       if
       :: host = 0
       :: host = 1
       fi;
       select (epoch : 0 .. view_epoch);
       take_step();
       assert(!holds_lock[0] || !holds_lock[1] || host_state[0] == fenced || host_state[1] == fenced);
       host = 0;
       epoch = 0
     }
  od
}
