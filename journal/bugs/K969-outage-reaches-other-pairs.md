# K969: One pair's outage reached the others (partly open)

- **Found by** a model reviewer and model testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A token's commands waited for the destination of a move | The move locked the token until its clients had resumed | It unlocks the token at the commit. Commands for the moving disk wait for its route | `test_outage_during_the_commit_does_not_block_the_token` |
| A moved disk did not open while its former pair was down | The open always waited for that pair's client summary | The registry's file suffices if it is current, and the pair's view shows no epoch that it does not know | `test_moved_disk_opens_while_its_former_pair_is_down` |
| No disk was created until a new pair had started | Only a host of a serving pair completes its name filter | The first view of an added pair has a complete, empty filter | `test_disk_is_created_while_a_new_pair_has_not_started` |
| NBD's export list never answered | It had no timeout | It fails after 10 s of an outage. A partial list would be a wrong answer | `test_export_list_fails_while_a_pair_is_down` |
| A creation that needed the pair blocked other names for 10 s | It kept its creation locks | It waits for that pair without them | `PairRouting.CreationThatWaitsForADeadPairBlocksNoOtherName` |

- **Undone.** The first fix excluded every pair whose view had never had a primary. Monitors that were formatted again have such a view too, for a pair with disks, so a name could have been created twice. That was found by reading.
- **Rejected.** Trusting every current file, as the opens of other disks do, would have extended [K1452](K1452-former-runtime-directory.md) to moved disks. `test_moved_disk_refuses_a_stale_client_of_another_runtime_directory` guards that.
- **Cost.** A creation whose name may exist in a pair that the host has not joined is repeated once. A new field of the runtime versions is zero for release 0.3.0.
- **Open.** After a cold start, a pair without targets cannot confirm its view. That view may be from old drives of the monitors, so "closed and empty" proves nothing: [the first attempt](../pairs.md#retiring-a-pair) hid disks that way.
  A safe fix records the retirement in the log of pair 0, which needs a new format. The expected failure is `test_disk_is_created_after_a_cold_start_without_an_emptied_pair`.
