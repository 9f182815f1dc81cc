# K13: `disk delete '[vm-1]'` deleted `vm-1`

- **Found by** the operator tester and the stress tester, both models.
- **Symptom.** The command exited with 0, `vm-1` was gone, and `[vm-1]` remained. `create`, `set` and
  `check --repair --zero-lost` read their names in the same way.
- **Cause.** CLI11 2.1 splits a value `[a,b]` of any option with several values into a list, and has no switch for that.
- **Fix.** `CommandLine::run_command` appends a NUL to each argument that ends with `]`, and every option removes it before
  its own validators run. That covers all present and future options. `allow_extra_args(false)` does not work: a positional option
  then takes only one value.
- **Cost.** None.
- **Test.** `tests/cluster/test_disk_names.py`.
