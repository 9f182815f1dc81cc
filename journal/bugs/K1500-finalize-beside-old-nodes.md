# K1500: `upgrade finalize` succeeded beside nodes of the old release

- **Found by** model testers: without any new node in release 0.3.0 (K1014), and beside one real host of 0.3.0.
- **Cause.** The command took the level from the nodes alone, and checked them only if it was higher than the view's. Releases 0.3.0 and 0.4.0 have the same wire version. The top-level `wire_level` of `status` was that of pair 0.
- **Fix.** The level is at least the command's own, and at that level every node must run the command's release. `status` has the lowest `wire_level` and the highest `newest_wire_version` of all pairs.
- **Cost.** A repeated command fails while a node is down. Nodes of 0.3.0 are still admitted afterwards, because no format has changed; the guide says so.
- **Tests.** `test_finalize_fails_if_no_node_has_the_new_release`, and `test_finalize_fails_until_every_node_runs_this_release` in `make upgrade-test`. The merged fields of `status` have no test.
