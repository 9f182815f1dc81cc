# K439: After a loss on an added host, an older host of the machine served QEMU

- **Found by** the tester of the VM fixes, a model.
- **Symptom.** A host that had been added to the running cluster crashed. QEMU reconnected to an older host through a repointed link, and its flush succeeded although an acknowledged write was lost.
- **Cause.** The check of K30 read the registries of the hosts in the configuration as of the older host's start.
- **Fix.** It also reads those in the siblings of its runtime directory, if each directory has its host's name, as by default.
- **Limit.** An added host with a `runtime_directory` elsewhere is known to another one only after that one's restart.
- **Cost.** One listing of that directory for each first open by QEMU.
- **Test.** `test_qemu_that_has_lost_a_write_on_an_added_host_is_refused_by_an_older_one` in `tests/cluster/test_hidden_clients.py`.
