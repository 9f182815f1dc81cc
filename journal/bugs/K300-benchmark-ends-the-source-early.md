# K300: Under load, the benchmark ended a migration's source before the takeover

- **Found by** a model developer: `test_fleet_migrations_take_over_from_a_connected_source` once counted 4 takeovers on a loaded machine, instead of about 50.
- **Cause.** The benchmark ended the source 100 ms after the start of the guest's pause. After a longer pause, that preceded the destination's first write, so no writer was left to supersede.
  With hosts that were stopped for 110 ms at a time, three runs had 9 to 13 migrations and 2 or 3 takeovers. The hosts were right.
- **Fix.** The source also stays until the destination has no request left, or has written.
- **Test.** That test, which is unchanged. It still needs five migrations within its 3 s.
