# K218: Behind socat, a VM continued after a clean stop although it ran elsewhere

- **Found by** the clients tester, a model.
- **Symptom.** The old VM reconnected as a new client, took the disk over, and replaced its successor's saved block.
- **Cause.** A clean stop suspended only socat's child, which exits, and forgot the parent.
- **Fix.** The parent is suspended too, without a reservation. It becomes stale if the disk is opened before its next child connects. An open on the same host counts as well, because
  that child would be the newer client.
- **Cost.** After such an open, socat must be restarted before it can open that disk again. So it must if two of its children reconnect within the same commit.
- **Test.** `test_reconnect_through_socat_is_refused_once_a_successor_has_started` in `tests/cluster/test_hidden_clients.py`.
