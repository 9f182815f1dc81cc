# K335: A lease_timeout that was once longer delayed saved writes after a cut

Found by a model, by reading; the same kind as [K119](K119-former-lease-timeout.md).

**How it showed.** In a unit test, the only in-sync target kept silent connection attempts to the monitors for the former `lease_timeout` of 10 minutes. Each saved write needs those connections.
A real node ends a handshake after 10 s, which bounds the delay.

**Cause.** The limit of that handshake was `View::max_lease_timeout`, which never decreases.

**Fix.** The limit is the target's own `lease_timeout`, as for its heartbeats. The only other use of the bound is that of K119.

**Cost.** None.

**Test.** `FloorClientTest.FormerLeaseTimeoutDoesNotProlongASilentHandshake` fails with the former limit.
