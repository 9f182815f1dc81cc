# K147: A host was fenced while an open waited for one of its slow clients

Found by a run of `.ci/run`, in the fix of K124. Commit 3321fdc did not have it.

**How it showed.** The expected failure of K127 failed with `EIO` in 5 of 150 runs under load. Its host had been fenced for "no progress".

**Cause.** After a holder's exit, the answer to another host's open waits for the partly received writes of the disk. The host counted only requests
to a primary as progress, and had none while it waited for its client.

**Fix.** That wait counts as progress. It ends when the request is complete, or when the client has stalled for 2 to 4 s.

[K204](K204-promise-waits-fence-host.md) has replaced this by a rule for every wait of a probe.

**Test.** `test_host_is_not_fenced_while_an_open_waits_for_its_slow_client`.
