# K230: A connection reset moved a lock's waiter behind later ones

Found by the second clients tester, a model.

**How it showed.** After one reset of the first waiter's host, and no failover, the second waiter was served first.

**Cause.** The master drops a host's waiters at the end of its session, and numbered their resends as new requests.

**Fix.** A resend gets its former number. A waiter can still be passed while its host is disconnected, since the host may be dead. No cost.

**Test.** `AdvisoryMasterTest.KeepsTheOrderOfAWaiterThatReconnects`, which fails without the fix.
