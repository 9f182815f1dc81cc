# K671: A reused alias admits the client of its previous token

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** QEMU uses `/vm/DISK` with `reconnect-delay`. Its host is killed and loses its runtime directory. After `attach --alias vm`, the old QEMU writes again.

**Cause.** The export name does not contain the token. The refusal of an alias that is in use depends on the `tokens` file.

**Open; no fix was tried.** libvirt's hook cannot change an export name at a start, so aliases must be reusable. Binding an alias to processes that are newer than its attach would refuse long-running proxies.

**Test.** `test_reused_alias_does_not_admit_a_client_that_has_lost_a_write` of `tests/known_bugs/test_attachment_limits.py`, an expected failure.
