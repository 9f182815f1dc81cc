# K62: A target whose name got a new address never rejoined

Found by an earlier tester, a model. The blocked loop (K52) was found by a model's review.

**Symptom.** A target restarted after its name had moved to another address, and the pair stayed degraded until its peer
restarted too. A dead resolver blocked the loop that connected.

**Cause.** Names were resolved on the event loop. To make that rare, a process kept each result for its lifetime.

**Fix.** `NameResolver` looks names up on detached threads, one at a time for each name. A connection uses the last
known address, and starts a lookup if that is older than 1 s. Without an address the stream waits, with its output
queued. A failed lookup keeps the known address.

**Cost.** The first connection to a name takes up to 5 ms longer. After a change, connections go to the old address
until the next lookup has ended.

**Tests.** `NameResolution.*`, with a mock of `getaddrinfo`. `AChangedAddressIsUsed` and
`AStalledResolverBlocksNoLoop` fail without the fix. The tester's script passes.
