# K74: A stale client was granted a lock, and the fence agent crashed on a byte order mark

- **Found by** the clients tester and the reports tester, both models.
- **Symptom.** A superseded client got a lock, and its unlock failed without releasing it. `fence_fencevol` ended in a traceback on a configuration that the nodes accept.
- **Cause.** The request did not test staleness, and the release did. The agent parsed the file with `tomllib.load`.
- **Fix.** The host tests staleness at the request and at the grant, and releases in spite of it. The agent reads the file as `utf-8-sig`.
- **Cost.** None.
- **Tests.** `LockReleaseOfStaleClient.FailsAndFreesTheRange`; `test_stale_client_is_granted_no_lock` in `tests/cluster/test_client_state.py`; `test_list_accepts_a_byte_order_mark` in `tests/package/test_fence_agent.py`.
