# K972: A change of monitors could not finish, or a host could not follow it

Found by a model tester of release 0.3.0. In each case a node knew only the file from its start, or a step waited for a later one.

| Symptom | Cause | Fix | Test in `test_added_monitors.py` |
|---|---|---|---|
| A monitor that died during an addition could not get a new address | Moves followed the last addition, which needs that monitor's vote | A blocked addition or removal lets the monitors' moves go first | `test_dead_monitor_moves_before_an_addition` |
| After a power cut, a dead monitor could not get a new address | The others admit a blank monitor only at the address in their files, and `config apply` needed their quorum | Without a leader, the command sends its file to every monitor. Its addresses count like those of the monitor's own file until the recovery ends | `test_dead_monitor_moves_after_a_power_cut` |
| A running host could not join a pair once the first three of seven monitors were dead | Its new member had links only for the monitors of its file | The monitors of the host's current view extend that list | `test_running_host_joins_a_pair_without_the_monitors_of_its_file` |

**Cost.** `config apply` can now move a monitor and then fail in the addition. No message has changed: the offer is an ordinary request at a revision that no view has, which monitors of 0.3.0 refuse.
