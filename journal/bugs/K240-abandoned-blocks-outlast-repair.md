# K240: A failed `--allow-degraded` stayed in effect

- **Found by** the operator tester, a model, as a lead.
- **Symptom.** After a `check --repair --allow-degraded` that failed for want of a host, a later read error made an intact header count as damaged.
- **Cause.** The primary kept each abandoned block until a host wrote it or read it successfully.
- **Fix.** The command revokes the order when it ends. It also renews it every second, and the primary drops it after 5 s without a renewal, which covers a killed command.
  Both also end the permission of a waiting fence.
- **Cost.** The order outlasts a killed command by up to 5 s. A repair can fail if its command is paused for that long, or if a concurrent one ends first; it can be repeated.
- **Tests.** `test_failed_degraded_repair_gives_up_no_block_afterwards` and `AbandonedBlockTest.TheOrderExpiresUnlessItIsRenewed`.
