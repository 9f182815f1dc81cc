# K1533: Concurrent exports and imports exceeded the host's memory

- **Found by** a model's audit of the buffers.
- **Symptom.** 48 exports that waited for the targets took 143 MiB on their host, beyond its idle size.
- **Cause.** Each transfer had its own bounds, of 16 requests, 16 MiB of replies and 7 MiB of digests, and nothing bounded their sum.
- **Fix.** All transfers of a host share 16 MiB for requests and replies, and 14 MiB for digests. Beyond the first, each runs one request at a time, so none waits for another.
- **Cost.** With over five transfers on a host, each has fewer than its 12 requests in flight. That one request, of 256 KiB, is outside the bound.
- **Test.** `test_exports_that_wait_for_the_targets_take_bounded_memory`.
