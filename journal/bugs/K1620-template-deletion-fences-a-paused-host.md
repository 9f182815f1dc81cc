# K1620: The deletion of a template fences the paused host of its last clone (open)

- **Found by** a model tester of the fix of K1005, which caused it.
- **Symptom.** The host of an idle clone was paused for 6 s while its template was deleted. It was fenced, and the clone's next write failed, in 3 of 3 runs. With a second clone, or release 0.3.0, it was not.
- **Cause.** `LayerCollector::merge_into_clone` pins the clone's map with the normal priority, so a merge that no command needs counts as a waiter.
- **Not attempted.** The pins should be optional if the owners differ, and a refusal should defer the merge. K1005's fix stays, because without it a disk can lose its backups with no fault, while this takes a pause of over 1.5 s during the deletion.
- **Test.** The expected failure `test_deletion_of_a_template_does_not_fence_a_paused_host`.
