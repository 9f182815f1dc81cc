// Cold starts with old disks: the logged view, the hosts' record of a move, epoch and volume ids,
// and the confirmation of an override. Each scenario chooses one history and one restart.
//
// variant: NO_VIEW_RECORD      Only the metadata shard records an exclusion.
// variant: OWN_EXCLUSION_ONLY  A shard records only its own exclusions.
// variant: NO_MOVE_QUORUM      A moved target acknowledges once half of the hosts have the move.
// variant: NO_HOST_QUORUM      One host's report admits hosts after a cold start.
// variant: NO_EPOCH_ID         Equal epoch numbers count as a common history.
// variant: NO_VOLUME_ID        Every store with the cluster's id is resynced.
// variant: NO_CONFIRMATION     A committed override starts its primary at once.

#define SHARD_COUNT 2
#define METADATA 0
#define HOST_COUNT 4
#define MAX_WRITE_COUNT 4

byte index;

// The joiner's store. The monitors return with view 0, and the source with a blank disk.
byte view_version;
bool is_excluded[SHARD_COUNT];
byte source_view[SHARD_COUNT], joiner_view[SHARD_COUNT];
byte write_count;
// Writes are numbered in causal order, across the shards.
byte source_write[SHARD_COUNT], joiner_write[SHARD_COUNT], first_missed_write[SHARD_COUNT];

inline log_view(shard) {
  source_view[shard] = view_version;
  joiner_view[shard] = (is_excluded[shard] -> joiner_view[shard] : view_version)
}

inline check_partial_resync() {
  do
  :: index = 1 - index
  :: !is_excluded[index] ->
    is_excluded[index] = true;
    view_version++;
#if defined(NO_VIEW_RECORD)
    if :: index == METADATA -> log_view(METADATA) :: else fi
#elif defined(OWN_EXCLUSION_ONLY)
    log_view(index)
#else
    log_view(0); log_view(1)
#endif
  :: write_count < MAX_WRITE_COUNT ->
    write_count++;
    source_write[index] = write_count;
    if
    :: !is_excluded[index] -> joiner_write[index] = write_count
    :: is_excluded[index] && first_missed_write[index] == 0 -> first_missed_write[index] = write_count
    :: else
    fi
  :: is_excluded[index] ->  // A resync.
    joiner_write[index] = source_write[index];
    joiner_view[index] = source_view[index];
    first_missed_write[index] = 0
  :: break
  od;
  // A store that serves has no write without the earlier ones.
  assert(joiner_view[0] > 0 || joiner_view[1] > 0 || first_missed_write[index] == 0 ||
         joiner_write[1 - index] < first_missed_write[index])
}

// The monitors return with the view from before the move, which the former machine confirms.
bool has_move[HOST_COUNT];
byte record_count, report_count;
bool is_acknowledged, is_move_reported;

inline check_lost_move() {
  for (index : 0 .. HOST_COUNT - 1) {
    if :: has_move[index] = true; record_count++ :: skip fi
  }
#ifdef NO_MOVE_QUORUM
  is_acknowledged = 2 * record_count >= HOST_COUNT;
#else
  is_acknowledged = 2 * record_count > HOST_COUNT;
#endif
  for (index : 0 .. HOST_COUNT - 1) {
    if :: report_count++; is_move_reported = is_move_reported || has_move[index] :: skip fi
  }
#ifdef NO_HOST_QUORUM
#define MAY_JOIN (report_count >= 1)
#else
#define MAY_JOIN (2 * report_count >= HOST_COUNT)
#endif
  assert(!(MAY_JOIN && !is_move_reported && is_acknowledged))
}

// Two logs of one epoch each, whose primaries are 1 and 1 or 2. Log 1 is resynced from log 0.
byte primary[2], epoch[2], volume[2], content[2];

inline check_resync() {
  primary[0] = 1; epoch[0] = 1; volume[0] = 1;
  if
  :: primary[1] = 1; epoch[1] = 1; volume[1] = 1
  :: primary[1] = 2; select(index : 1 .. 2); epoch[1] = index; select(index : 1 .. 2); volume[1] = index
  fi;
  content[0] = primary[0]; content[1] = primary[1];
#ifdef NO_EPOCH_ID
#define IS_COMMON (epoch[0] == epoch[1])
#else
#define IS_COMMON (epoch[0] == epoch[1] && primary[0] == primary[1])
#endif
#ifdef NO_VOLUME_ID
#define IS_FOREIGN false
#else
#define IS_FOREIGN (volume[0] != volume[1])
#endif
  if :: !IS_FOREIGN && !IS_COMMON -> content[1] = content[0] :: else fi;
  assert(content[1] == (volume[0] == volume[1] -> primary[0] : primary[1]))
}

// The monitors can act on a message after the command's death.
bool is_killed, is_requested, is_committed, is_printed, is_confirmation_sent, is_confirmed;

inline check_killed_force() {
  do
  :: is_killed = true
  :: !is_killed -> is_requested = true
  :: is_requested -> is_committed = true
  :: !is_killed && is_committed -> is_printed = true
  :: !is_killed && is_printed -> is_confirmation_sent = true
  :: is_confirmation_sent -> is_confirmed = true
#ifdef NO_CONFIRMATION
  :: is_committed -> break
#else
  :: is_confirmed -> break
#endif
  od;
  assert(is_printed)  // The forced primary starts, and overwrites its peer.
}

init {
  if
  :: check_partial_resync()
  :: check_lost_move()
  :: check_resync()
  :: check_killed_force()
  fi
}
