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

**What remains.** If the monitors' disks are older than the move, their view names the former machine, as an old copy of the
target's disk would. A saved write then reverts without `force`, which `tests/known_bugs/test_moved_targets.py` showed in 20 of 20 runs.
This is not fixed, and no fix was built. The next to try: let a move raise `settings_revision`, so that the peer's log exposes the old view. `config apply`
must then not wait for that record, because the moved target may be the only one that can write it.

**Cost.** A target that is replaced at a new address during a cold start ends it only once `config apply` runs, which the
move needs anyway.

**Test.** `test_former_machines.py`. Without the fix, the cold start ended in all three tests. The loss itself needs a race
after that, which the tester's script showed and the tests do not.
