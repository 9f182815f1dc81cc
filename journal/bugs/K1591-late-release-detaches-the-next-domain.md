# K1591: The late release of a failed start detached the next domain of that name

- **Found by** a model tester, with libvirt 9.0. It was a regression of the fix of [K1493](K1493-lost-reply-leaks-an-alias.md).
- **Symptom.** The host crashed during the hook's `attach`, and `virsh create` was repeated with an XML that has no UUID. It succeeded, but the guest paused with an I/O error and had no attachment, in 1 of 3 attempts,
  and in 3 of 3 with a pause of the background process. With the fix, 3 of 3 such attempts passed.
- **Cause.** The failed start had recorded the alias in place of a token, and its `release` was retried in the background. That record and its lock belong to a UUID, but the alias belongs to a name.
  So the next start did not end the retry, which then found the alias and detached the new token.
- **Fix.** Before it attaches, `prepare` completes the release of every other UUID that has its name in place of a token.
- **Cost.** Each start reads the token files of the hypervisor's domains, and locks only those that have its name.
- **Test.** `test_late_release_of_a_failed_start_keeps_the_next_domain_attached`.
