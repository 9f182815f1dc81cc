# K1644: The slow payload of an unrelated client delays an unlock (open)

- **Found by** a model tester.
- **Symptom.** Beside a write of 1 MiB at 64 KiB/s, another process's unlock of that disk took 15.4 s.
- **Cause.** Since [K124](K124-remainder-of-a-write.md), a release waits for each started write of its disk for as long as that makes progress.
- **Options,** neither built. A wait for only the protected clients would bring K124 back for a helper that is no descendant of the holder. A bound on the wait would fail the writes of a healthy client on a slow link.
- **Test.** The expected failure `test_unlock_does_not_wait_for_the_payload_of_an_unrelated_client`.
