# K1611: Two kinds of buffer have no bound on their sum (open)

- **Found by** a model's audit of the buffers. Neither was measured.
- **Cause.** Each transfer keeps one request of 256 KiB outside the budget of [K1533](K1533-concurrent-transfers-exceeded-the-host-memory.md), so that none waits for another. A target bounds its read replies for each host, and not for all hosts.
- **Fix and test.** None. A test needs hundreds of transfers or hosts.
