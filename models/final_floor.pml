// The withdrawal of an arbitration, with floors that reach one monitor at a time. The winner commits
// a position once two of the three monitors have saved it. The loser's log has a fixed length.
//
// Checked, for any two monitors that a later leader hears: the required position covers every
// commit, and the promoted loser reaches it, although one monitor has a higher, uncommitted floor.
//
// variant: FLOOR_NOT_FINAL     The leader reads monitors that have not accepted the new epoch.
// variant: FORGET_FINAL_FLOOR  The view voids the monitors' floors without saving the final one.
// variant: KEEP_MINORITY_FLOOR The monitors' floors of the ended epoch still count.

#define MAX_POSITION 3
#define max(a, b) ((a) > (b) -> (a) : (b))

byte floors[3];
bool has_new_epoch[3];
byte committed, loser_position, committed_floor;
bool is_withdrawn;
byte first, position;

#define second ((first + 1) % 3)
#define heard_floor max(floors[first], floors[second])

#ifdef FLOOR_NOT_FINAL
#define is_floor_final true
#else
#define is_floor_final (has_new_epoch[first] && has_new_epoch[second])
#endif

#ifdef KEEP_MINORITY_FLOOR
#define required_position max(committed_floor, heard_floor)
#else
#define required_position committed_floor
#endif

init {
  select(loser_position : 0 .. MAX_POSITION);
  do
  :: first = second
  :: position = (position + 1) % (MAX_POSITION + 1)
  :: d_step { !has_new_epoch[first] -> floors[first] = max(floors[first], position) }
  :: d_step {
       floors[first] >= position && floors[second] >= position ->
       committed = max(committed, position)
     }
  :: has_new_epoch[first] = true
  :: d_step {
       !is_withdrawn && is_floor_final && loser_position >= heard_floor ->
#ifndef FORGET_FINAL_FLOOR
       committed_floor = heard_floor;
#endif
       is_withdrawn = true
     }
  :: d_step {
       is_withdrawn -> assert(committed <= required_position && required_position <= loser_position)
     }
  od
}
