# K457: An interrupted `force` took effect after it had exited

A lead of a tester, reproduced by the fixer; both are models.

**How it showed.** `force` got SIGINT while the monitors stalled, and died. Its override was committed afterwards.

**Cause.** The signal ended the process at once, while its request could be in transit with a valid ticket, or already proposed.

**Fix.** After SIGINT, SIGTERM or SIGHUP the command requests no further override, and ends once it knows the outcome ([K442](K442-pending-override.md)); for a monitor, once it has an answer or the ticket has expired.
A repeated signal does not end it either, because `timeout` and a closing terminal can send two.

**Cost.** While an override is pending and the monitors have no quorum, only SIGKILL or SIGQUIT ends the command ([K456](K456-killed-force.md)).

**Test.** `test_interrupted_force_reports_the_outcome_of_its_proposal` fails without the handler.
