# K336: The delayed request of a failed `force` discarded later writes

Found by a tester, a model.

**How it showed.** `force target-1` timed out, and the operator recovered target-0 instead. The request arrived during a later outage of target-0, and a write that was saved in between reverted.

**Cause.** The request named only the target, and was valid at any time. The same held for the override of a monitor.

**Fix.** The command first gets a ticket, which names the monitor's process and a time 2.5 s ahead on that process's clock. The monitor checks it just before it acts. A command whose request has no definite answer
does not exit until the ticket has expired, and says that the outcome is open ([K442](K442-pending-override.md)). A request for one view version would not suffice: a paused target can resume and save writes without a new view.

**Cost.** One more call for each `force`, and up to 3 s before a failure without an answer. The requests and the response have a new format, so `force` needs the same program as the monitors.
`force` of a monitor fails after 10 s if that monitor still listens for its members, instead of taking effect later.

**Tests.** `MonitorAdminTest.DelayedRequestOfAFailedForceHasNoEffect` and `DelayedRequestDoesNotForceALaterProcessOfAMonitor` fail without the check. The tester's script passes.
