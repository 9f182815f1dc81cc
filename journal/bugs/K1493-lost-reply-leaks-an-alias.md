# K1493: A lost reply to the hook's attach blocked every later start

- **Found by** a model tester, with libvirt.
- **Symptom.** The host was killed just before its reply to the hook's `attach`. Each later start of that domain failed, because its alias was in use.
- **Cause.** The hook learned of a token only from that reply.
- **Fix.** Before the attach, the hook records the alias in place of the token, unless the host already has that alias. `release` and the next `prepare` detach by either.
- **Rejected.** Always detaching the alias at `prepare`. It would end a VM that was started with that alias outside libvirt.
- **Cost.** One more command for each start.
- **Test.** `test_release_detaches_only_its_own_token_after_a_lost_reply`.
