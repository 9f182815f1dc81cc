# K1650: After the guide's reset of a pair with a spare, `config apply` failed

- **Found by** a model tester of the operator's tools.
- **Symptom.** A spare had replaced a target of pair 1, and all three stores were lost. After `pair reset`, each `config apply` failed with `entry 2 must be target-2`.
- **Cause.** The guide and the command's error said to rename the replaced target's entry. Pair 0 keeps the names with which each pair was added, and refuses others, which guards against reordered pairs.
- **Fix.** Both now say to rename it in a copy of the file, for the reset only. In a file that has the new name, the error of `config apply` names the one to restore.
- **Cost.** None.
- **Test.** `test_config_applies_after_the_reset_of_a_pair_with_a_spare` follows the error's advice, and fails with its former text.
