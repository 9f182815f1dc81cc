# K227: A restarted host counted as ready before it had reopened its clients' disks

- **Found by** the clients tester, a model.
- **Symptom.** A migration that started after `fencevol wait` had returned made the idle VM stale.
- **Cause.** The host reopened the disks in the background, and its readiness ignored that.
- **Fix.** It is not ready until its first attempt for each disk has ended, so that an unreadable disk does not delay it without limit.
- **Cost.** `wait` and `cluster start` take as long as those opens, which can include the fence of a silent host that has one of the disks open.
- **Test.** `test_restarted_host_is_ready_only_after_it_has_reopened_its_disks` in `tests/cluster/test_client_state.py`.
