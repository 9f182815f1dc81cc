# K937: A write lands after the lock's next grant

- **Found by** model testers, in five ways. Each test is in `tests/cluster/test_lock_protection.py`, and [lock-protection](../lock-protection.md) has the rule and its costs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A write that a rate limit delayed overwrote the next holder's. So could a running write to another disk (J17) | The release waited only for the started requests of its own disk | It waits for all input that a protected client has sent, or fails it | `test_throttled_write_fails_instead_of_following_the_next_grant`, `test_unlock_waits_for_the_holders_write_to_another_disk` |
| A child that had opened before the lock wrote to another pair. So did the holder after a fence in the lock's pair | That test knew only the holders at the open, and only locks that were still held | One lineage serves every test. The refusal covers unread input, and lost locks | The three tests with `another_pair` |
| A child's attachment resumed after a clean stop had taken the lock | The stop made only plain clients stale | It makes attachments stale too | `test_attachment_does_not_resume_after_a_clean_stop_has_taken_its_lock` |
| Near its descriptor limit, a host admitted a former holder's child | Every error of `/proc` counted as "no holder" | Errors refuse the open or the lock request. That also holds for command lines, namespaces, other hosts' registries, and the library's own marker | `test_host_without_descriptors_admits_no_child_of_a_former_holder` |
| The lock token of a read-only attachment wrote a shared disk | A token had only a pair | It inherits the restriction | `test_lock_token_of_a_read_only_attachment_cannot_write` |
