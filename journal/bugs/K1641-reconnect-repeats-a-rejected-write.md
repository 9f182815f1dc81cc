# K1641: A reconnect repeated a write that an unlock had rejected

- **Found by** a model tester.
- **Symptom.** A rate limit delayed the write of a holder's child beyond the unlock. After a clean restart of the host, QEMU repeated it over the next holder's saved data.
- **Cause.** The rejection only marked a position in the input, and the write stayed unread until the limit admitted it. The stop discarded it, and found no holder that would forbid the client's resumption.
- **Fix.** A clean stop, a fence and `disconnect` make a client stale if input that a release has covered still lacks its replies. So does unread input under a lost lock, which was only read. A crash already did.
- **Not built.** Rejected writes could pass the rate limit, which would shorten that interval. The next request would then inherit their admission.
- **Cost.** The host does not parse unread input, so delayed reads have the same effect.
- **Tests.** `tests/cluster/test_rejected_writes.py`.
