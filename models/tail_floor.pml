// A failover whose StartEpoch waits for the space of the old epoch's uncommitted records, and a
// power cut after it (I22). floor.pml has the epochs and the monitors' majorities.
//
// The survivor's log can be longer than the failed primary's. At the restart the survivor may have
// dropped a last batch, which was torn or was damaged later, and the primary may have an old copy.
// The survivor is selected if it reaches every known commit, and either the floor or the peer's log
// covers its own commit mark.
//
// Checked: a selected log has every acknowledged record, and two intact disks are always selected.
// The one exception is K23: an old copy that reaches the commit mark, beside a damaged batch.
//
// variant: COMMIT_WITHOUT_FLOOR The survivor commits its tail to free space, and saves no floor.
// variant: FLOOR_BELOW_TAIL     It saves a floor that is below its durable records.

#define MAX_LENGTH 4

byte primary_length, survivor_length, acknowledged, commit_mark, floor;
byte restored_length, recovered_length;
bool has_failed_over, is_selected;

init {
  do
  :: !has_failed_over && primary_length < MAX_LENGTH -> primary_length++
  :: !has_failed_over && survivor_length < MAX_LENGTH -> survivor_length++
  :: !has_failed_over && acknowledged < primary_length && acknowledged < survivor_length ->
     acknowledged++
  :: !has_failed_over && commit_mark < acknowledged -> commit_mark++
  :: has_failed_over = true
#ifdef FLOOR_BELOW_TAIL
  :: has_failed_over -> floor = commit_mark
#else
  :: has_failed_over -> floor = survivor_length
#endif
#ifdef COMMIT_WITHOUT_FLOOR
  :: has_failed_over -> commit_mark = survivor_length
#else
  :: has_failed_over && floor > commit_mark -> commit_mark = floor
#endif
  :: has_failed_over && survivor_length < MAX_LENGTH -> survivor_length++
  :: has_failed_over && floor > acknowledged -> acknowledged = floor
  :: has_failed_over -> break
  od;
  select(restored_length : 0 .. primary_length);
  select(recovered_length : commit_mark .. survivor_length);
  is_selected = recovered_length >= floor &&
                (restored_length >= commit_mark || floor >= commit_mark);
  if
  :: restored_length == primary_length && recovered_length == survivor_length -> assert(is_selected)
  :: is_selected && restored_length < commit_mark -> assert(recovered_length >= acknowledged)
  :: else
  fi
}
