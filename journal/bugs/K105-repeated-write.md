# K105: After a clean restart, QEMU repeated an applied write over newer data

- **Found by** the connectors tester, a model.
- **Symptom.** A paused QEMU's write was applied and then overwritten by another host. After the restart QEMU sent it again.
- **Cause.** The stop dropped the write's queued reply after 2 s, but let the client resume.
- **Fix.** The disk stays open until the replies to modifications have left the host. If the 2 s end first, the client of a shared disk is stale. On a single-writer disk a repetition is harmless.
- **Cost.** A client of a shared disk that reads no replies, or does not finish its payload, for 2 s of a clean stop must be restarted. The host cannot see a client that discards a reply which is already in its socket.
- **Test.** `test_dropped_reply_to_a_write_makes_only_a_shared_disks_client_stale` in `tests/cluster/test_client_exits.py`.
- **Rerun.** The stale QEMU now waits out its `reconnect-delay`, so I ran the tester's script with 15 s instead of 120 s. The newer write stayed.
