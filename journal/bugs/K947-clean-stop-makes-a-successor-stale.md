# K947: A clean stop of the source made a successor stale

- **Found by** model testers.
- **Symptom.** The source's host stopped during `attach --from` of a root disk and a shared disk. The handover then took the root disk, and made the shared successor stale, so neither copy could run.
  A stop with over 250 attachments made each successor stale at its handover.
- **Cause.** A successor finds a stopped shared source only if that source has added its host to the migration's entry, and the stop missed an entry that followed it. A host with too many reservations listed none, and
  an unknown predecessor counted as a dead one.
- **Fix.** A stopping shared attachment takes a stop claim before it looks at the entries. The attach announces its entry, and then fails unless the source has its claim and no stop claim. So either the source sees the
  entry, or the attach sees the stop. A full reservation block lists the attachments with a successor first. An unknown predecessor fails the request after 3 s, and leaves the successor valid.
- **Rejected.** A second test of the ordinary claim, which the source holds until after it has looked at the entries. A read of the header at each stop, which would wait for a silent host.
- **Cost.** One lock request for each shared attachment at a stop, two for a shared `attach --from`, and one probe for any other, so that the owner knows of its successor. No format changes: release 0.3.0 accepts keys
  in a full block. A source of that release takes no stop claim, and keeps a short window.
- **Tests.** `test_clean_stop_of_a_shared_source_refuses_a_running_attach`, `test_host_with_too_many_reservations_hands_over_during_its_stop`, `test_successor_outlasts_a_stop_that_cannot_list_its_predecessor`.
