# K141: A target's former machine ends a cold start, and saved writes revert

Found by the membership tester, a model.

**How it showed.** A target had moved, and its former machine still ran, with an erased store. The monitors returned
with old disks before the real target did. The other target served an older version, and overwrote the newer one.

**Cause.** A cold start accepts a target from any address, so that an old view cannot keep out the target that exposes it.
The same report also counted as that target's confirmation of the view.

**Fix.** Such a report can show that the view is old, but ends the cold start only if `config apply` has named its address
during that cold start. `status` gives both addresses. A process at the address that both the view and the monitor's
file have displaces one at another address, so a former machine does not keep the real target out.

Trusting the address in the monitor's file was not enough: that file may be as old as the move, and then names the former machine.

**Monitors older than the move.** Their view names the former machine, and a saved write reverted in 20 of 20 runs. Four rules follow from that.

| Rule | Test in `test_unproven_views.py` |
|---|---|
| A move raises `settings_revision`, so the peer's log exposes the old view. No command waits for that record, because the moved target may be its only writer | `test_log_of_the_peer_exposes_a_view_from_before_a_move` |
| A blank store at another address than in the monitor's file ends no cold start until `config apply` names it | `test_blank_store_at_another_address_than_in_the_file_ends_no_cold_start` |
| A cold start lasts while a shard has no in-sync log that reaches its floor. It used to end on the blank or old disk, and the current disk then served without a comparison of its host epochs and settings | `test_cold_start_lasts_until_the_only_in_sync_disk_is_back` |
| `force` gives the view the address of the forced process, which the monitors refused otherwise | The first two |

**What that left.** The peer has been down since the monitors' backup, their files are as old as their disks, and the former machine runs while the
real one is down. Every running machine then has the same bytes as after a power cut at the time of the backup that destroyed the target's disk.
Waiting in both cases would make that ordinary failure need an operator, against the released manual ("start the peer, with an empty store").
It would not close the kind either: with its old store, the former machine is the same as after a power cut without any damage.

**A wrong proof that no protocol can expose it.** A node can expose the old view only with something that was written to it after the backup. The monitors' disks are rolled back, the moved target is down, the hosts keep nothing across a power cut,
and neither the peer nor the former machine could be reached between the move and the write. The only way out is to acknowledge no write after a move until one of those two has recorded it. A target is moved because its machine is dead,
so that would forbid the replacement of the last copy's machine while its peer is down, and would still leave the same loss with an old copy of the target's disk and no move.

**Last fix.** That proof assumes hosts without state. They now [record the move](../history-ids.md#the-hosts-record-of-a-move); see `test_histories.py`.

**Cost.** A target that is replaced at a new address during a cold start ends it only once `config apply` runs, which the
move needs anyway. While a shard waits for its only in-sync disk after a cold start, no other shard serves, and `config apply` and `host fence` fail.

**Test.** `test_former_machines.py` for the first fix, and the table. All fail without their fixes.
