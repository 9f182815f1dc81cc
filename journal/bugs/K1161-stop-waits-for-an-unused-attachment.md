# K1161: The clean stop of a host never ends if an attachment without a client remains

- **Found by** a model tester.
- **Symptom.** With the cluster unreachable, the stop was prolonged every minute with "end the clients", although none ran. Under systemd it never
  ended.
- **Cause.** `AttachmentTable::has_unsuspended_client` counted every open attachment, and no command can detach one during a stop.
- **Fix.** It counts an attachment only while its client is connected, or a write is uncommitted.
- **Test.** `HostNodeTest.OnlyAConnectedAttachmentProlongsAStalledStop`.
- **Cost.** If such a stop is abandoned, an attachment of a shared disk becomes stale even if its idle VM has merely not reconnected since an earlier
  restart.
