# K671: A reused alias admits the client of its previous token

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** QEMU uses `/vm/DISK` with `reconnect-delay`. Its host is killed and loses its runtime directory. After `attach --alias vm`, the old QEMU writes again.

**Cause.** The export name does not contain the token. The refusal of an alias that is in use depends on the `tokens` file.

**Fix.** libvirt's hook cannot change an export name at a start, so aliases must be reusable. Each token now stores its creation time, and an alias admits only a process that started later. libvirt starts QEMU after the `prepare` hook, also for a migration or a restore, and `attach --token` for a hot-plug keeps the time.

- Start times have a resolution of 10 ms. A process of the same tick is refused, and `attach --alias` replies only in the next tick.
- The host reads start times in its own `/proc`, so a client's PID or time namespace does not change them. The `tokens` file keeps the time across restarts, and ends with the boot.
- The first plan was to test the age of a proxy's long-running parent. A restarted proxy is new, and still relays the old client, so recognized proxies, block servers and forked processes cannot use an alias at all. The refusal names the token. libvirt's hook therefore no longer works through a proxy.
- An unknown proxy in a new process cannot be told from a client. That remains part of K30.

**Tests.** `test_reused_alias_refuses_the_client_of_its_previous_token` and `test_alias_refuses_a_proxy_that_is_newer_than_its_token` of `tests/cluster/test_attachment_faults.py`.
