# K612: `disk set --shared` made a disconnected reader stale

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** A relayed QEMU that had only read got `EIO` if, while it was disconnected, a change of the policy had erased a newer writer.
- **Cause.** `resume_position` applied the erased writers to every older client, although a newer writer makes no connected reader stale.
- **Fix.** They apply only to a client that has written. A reader's takeover still validates its reads.
- **Cost.** None.
- **Test.** `test_disconnected_reader_continues_after_a_change_to_shared`.
