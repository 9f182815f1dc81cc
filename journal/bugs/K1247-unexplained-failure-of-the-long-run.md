# K1247: `test_long_run[operator_actions-4]` failed twice (open)

- **Found by** the developers' test runs. Neither the violated rule nor the logs were kept.
- **Search.** 28 of 28 runs passed at a load of 65 to 160 on 32 cores, with `--save-failures`. Two long runs of 7 minutes, which have the same actions, had no violation.
- **Cause and fix.** None is known.
