# K64: `wait` succeeds with an isolated monitor

Found by the reports tester, a model.

**How it showed.** The rolling restart then stopped a second monitor, and ended the quorum.

**Cause.** A monitor's own entry, `follower`, replaced the leader's `down` if its answer came first.

**Fix.** The own entry counts only if it says `waiting`, or if no answer has a quorum.

**Cost.** None.

**Test.** `MonitorAdminTest.StatusShowsAMonitorThatIsCutFromTheOthersAsDown`.
