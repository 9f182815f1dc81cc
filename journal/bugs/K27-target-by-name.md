# K27: `force` and `target drain` select their target by position

Found by the reports and overrides testers, both models.

**How it showed.** With the two `[[targets]]` tables swapped in the command's file, the other target was drained or
forced.

**Cause.** The command turned the name into an index of its own file.

**Fix.** The request carries the name, and the leader looks it up in the view.

**Cost.** A change of the administration protocol.

**Test.** `MonitorAdminTest.TargetsAreSelectedByName`.
