# K272: A former machine with its store ended a cold start, although the monitors' files had the move

Found by the membership tester, a model, in the fix of [K141](K141-former-machine-ends-cold-start.md).

**How it showed.** A target had moved. After a power cut the monitors returned with disks from before the move but with the current file, the moved target was
down, and its former machine booted with its store. The volume served without `force`, and a saved write reverted.

**Cause.** A target at the view's address but not at the file's was doubted only if its store was blank.

**Fix.** Any such target ends a cold start only once `config apply` names its address. A monitor whose process has had a confirmed view skips this for a store
that is not blank: that view had every move from before the file was read.

**Cost.** If the operator has not copied the file to the monitors after a move, a power cut needs `config apply`, and `status` says so.

**Tests.** `test_former_machine_with_its_store_ends_no_cold_start` fails without the fix. `test_config_apply_ends_a_cold_start_of_monitors_with_an_outdated_file` shows the cost.
