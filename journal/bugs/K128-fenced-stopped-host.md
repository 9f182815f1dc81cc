# K128: After a stopped host was fenced or held, every lossless `force` fails all VMs

Found by the membership tester, a model.

**How it showed.** A host was stopped, and then fenced or held. Any later override ended in a rollback, with
"not every host has confirmed the forced log". A hold of a host that had never joined had the same effect.

**Cause.** A forced log counts as complete for a `fenced` host only if it has that host's fence record. Only the state
`fencing` appended one, and both commands take a `stopped` host straight to `fenced`.

**Fix.** At each tick, a primary appends the missing records of every `fenced` host, unless its own log is unverified.
A host that has never had an epoch needs no record.

Taking a `stopped` host through `fencing`, as K67 does, was considered and not built: it would not help the hosts that
are `fenced` already, and it would add a lease timeout to both commands.

**Cost.** One record in each shard, and a second in the metadata shard, for each such fence; one pass over the hosts at
each tick. No format changes. If both targets fail before the next tick (50 ms) has committed the records, the override
is still a rollback, as it is for a `stopped` host.

**Test.** `test_overrides_with_fenced_hosts.py`. Its three tests of a lossless override fail without the fix. The fourth
fails if an unverified log gets the records too.
