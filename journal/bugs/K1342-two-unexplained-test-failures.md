# K1342: Two tests have failed once each (open)

- **Found by** the developers' test runs, which kept no logs. `test_long_run[episodes-4]` reported a refused open without a cause. In `test_migration_survives_a_crash_of_the_destinations_host`, the migrated guest did not write for 300 s.
- **Search.** 60 of 60 runs of each passed on a busy machine, ten at a time.
- **Cause and fix.** None is known.
