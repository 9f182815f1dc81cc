# K1721: The deletion of one clone fenced the paused host of another

- **Found by** a model tester of the fix of [K1620](K1620-template-deletion-fences-a-paused-host.md).
- **Symptom.** A template had two layers. The deletion of the older layer's last clone fenced the paused host of a clone of the newer one.
- **Cause.** `LayerCollector::collect_layers` merged the template's own layers with the command's normal locks.
- **Fix.** The merges of a deleted disk, and of each disk that the command has not named, are optional (I24).
- **Cost.** As for K1620.
- **Test.** `test_deletion_of_a_clone_does_not_fence_the_paused_host_of_another`, for a live and a deleted template.
