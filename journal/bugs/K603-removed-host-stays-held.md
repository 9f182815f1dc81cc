# K603: The hold of a removed host could not be ended

Found by a model that tested the operator's tools, at commit a0af5dc.

**How it showed.** A dead host was held, as Pacemaker does, and then removed. `status` kept listing it with the remedy `fencevol host unfence host-1`, which failed with `the configuration has no host named`.

**Cause.** `change_host_hold` looked the name up only in the configuration file.

**Fix.** `host unfence` also accepts a name that the monitors' view has. `status` then no longer lists the host.

The removal itself does not end the hold. A `config apply` with an older file also removes a held host, and a removed host that runs is a member again, so it would
serve clients that Pacemaker takes for fenced. The manual's procedure has the `unfence` as a step.

**Cost.** One more query of the monitors, only for a name that the file lacks.

**Test.** `test_removed_host_can_be_unfenced`. Without the fix the command is refused.
