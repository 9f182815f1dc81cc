# K64: `wait` succeeds with an isolated monitor

Found by the reports tester, a model.

**How it showed.** The rolling restart then stopped a second monitor, and ended the quorum.

**Cause.** A monitor's own entry, `follower`, replaced the leader's `down` if its answer came first.

**Fix.** The own entry counts only if it says `waiting`, or if no answer has a quorum.

**Cost.** None.

**Test.** `MonitorAdminTest.StatusShowsAMonitorThatIsCutFromTheOthersAsDown`.

**`scrub`.** It succeeded for a target that was cut off and excluded, because that target judged by its own outdated view. The command now compares
with the monitors' view after the scrub, and fails without a quorum. The test is `test_scrub_fails_for_a_target_that_does_not_know_of_its_exclusion`.
