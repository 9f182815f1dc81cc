# K246: The metrics omitted a removed host that was active, and `target grow` checked the wrong file system

Both were found by the operator tester, a model, by reading. Neither fix has a cost.

| Symptom | Cause and fix | Test |
|---|---|---|
| A paused host that `config apply` had removed was in `status`, but had no `fencevol_cluster_host_state` | The metrics skipped every removed host. They now keep an active one | `test_removed_host_has_a_state_while_it_is_active` |
| `target grow` failed with `not enough space` if `store_path` was a symbolic link on a small file system | It checked the link's directory. It now checks the file | `test_store_grows_behind_a_link_on_a_small_file_system` |
