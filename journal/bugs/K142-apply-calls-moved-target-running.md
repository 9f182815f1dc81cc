# K142: After a power cut, `config apply` says that a dead machine is still running

Found by the membership tester, a model.

**How it showed.** A target was started at its new address while `config apply` waited for the cold start. The command
failed with "it is still running at" the old address.

**Cause.** The guard tested only that some process of the target was heard.

**Fix.** It refuses only a process at another address than the requested one.

**Cost.** None.

**Test.** `test_config_apply_moves_a_target_that_a_cold_start_waits_for`.
