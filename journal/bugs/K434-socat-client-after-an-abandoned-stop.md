# K434: A flushed client of socat was stale after an abandoned clean stop

- **Found by** the tester of the VM fixes, a model.
- **Symptom.** With `min_copies = 2` and one target down, a clean stop gave up after 60 s. An idle, flushed VM behind `socat ... fork` was then refused.
- **Cause.** The stop marked only the handle of socat's child as flushed, so the file listed socat itself as open.
- **Fix.** It marks both. The file lists socat as released, as after a complete stop, so an open by a successor still makes it stale. No cost.
- **Related.** A stop that is abandoned while the host has no lease is [K445](K445-socat-client-after-a-stop-without-lease.md).
- **Test.** `test_flushed_client_of_socat_survives_a_stop_that_cannot_commit` in `tests/cluster/test_hidden_clients.py`.
