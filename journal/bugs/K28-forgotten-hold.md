# K28: Forced monitors forget a hold

Found by the operator tester, a model, from a limit that the manual admitted.

**How it showed.** After a restore and `force`, a host that was fenced and held saved a write.

**Cause.** That of [K90](K90-logged-settings.md).

**Fix.** `force` restores the holds from the metadata shard's log, by name, and fences a held host that the old
view shows as active.

**Cost.** That of K90.

**Test.** `test_old_monitors_do_not_undo_a_command[hold]`.
