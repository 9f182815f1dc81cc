# K518: The detection of repeated writes refused healthy clients

**Partly fixed.** Found by the tester of [K493](K493-repeated-writes-through-a-proxy.md)'s fix, a model.

| How it showed | Cause | Fix |
|---|---|---|
| One of two forked, directly connected clients with equal pointers as cookies got `EIO` | Every write-through connection was tracked | Only those of known proxies are |
| A delayed first write of an old connection replaced newer data, and the current connection got `EIO` | Connections were ordered by their first request | They are ordered by their open |
| After its proxy's connection had ended, an idle QEMU sent a new write that equalled its last one, and got `EIO` | Only a later request proves that a reply has arrived | A possible repeat is compared with the disk, after the host's started writes. If it would change nothing it succeeds, which is right for a repeat and for a new write |

**What remains.** If the range was overwritten in between, the write still fails. The host receives the same bytes as after a lost reply. Serving them would bring back K493's loss of saved data, which is worse than this error.
Clients with equal pointers behind a known proxy also still look like one QEMU that reconnects.

**Tests.** `test_direct_connections_of_a_forked_process_may_use_equal_cookies`, `test_equal_write_after_a_reconnect_succeeds_if_it_changes_nothing` and `RepeatDetectorTest.DelayedFirstRequestDoesNotMakeAConnectionTheNewest` fail without the fixes.
`test_new_write_is_not_taken_for_the_repeat_of_an_answered_one` is the expected failure.

## Since [plain export names](../plain-export-names.md) were restricted

**Closed.** The detector is deleted. On a shared disk, an attachment that has written becomes stale when its connection breaks, because NBD cannot identify a repeat. Tests: `tests/cluster/test_relayed_clients.py`, `tests/cluster/test_unrelayed_replies.py`.
