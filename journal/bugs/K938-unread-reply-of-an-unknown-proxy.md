# K938: Behind an unlisted proxy, an attachment repeats a write over a newer one

- **Found by** a model tester.
- **Symptom.** A proxy had not read a write's reply when the host stopped cleanly. The attachment of the shared disk resumed, and QEMU repeated the write over another host's saved one.
- **Cause.** The stop tested for unread replies only if the peer had the name of a known proxy ([K475](K475-unrelayed-replies.md)).
- **Fix.** It tests every peer that has written a shared disk.
- **Test.** `test_client_of_any_name_resumes_only_if_it_has_read_its_reply`.
- **Cost.** A stop waits up to 2 s for a writer of a shared disk that reads no reply, and that writer then becomes stale. It no longer waits for a proxy of a single-writer disk.
- **Limit.** A proxy that has read a reply and then discards it is invisible to the host.
