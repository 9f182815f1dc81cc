# K1236: One full runtime directory made every later crash fatal

- **Found by** a model, from the code.
- **Symptom.** After one write had not fitted into the runtime directory, any crash in that epoch made every attachment stale, even days later and with nothing uncommitted.
- **Cause.** The crash log was discarded, and only a new epoch created one.
- **Fix.** The log is suspended instead. It frees its chunks, is invalid in both its head and its [version](../runtime-versions.md), and counts its entries. When none is left, it restarts empty under a new id, at most every 100 ms.
- **Rejected.** Keeping the chunks, and marking only the missing entries. The log would keep the directory full, and the registry could not grow.
- **Cost.** One counter update for each entry.
- **What remains.** A crash during the suspension has lost writes, and nothing says whose. A host that is fenced with a client's unflushed writes has lost those too, so that refusal is correct.
- **Test.** `test_log_resumes_after_a_write_that_did_not_fit`. The expected failure is `test_idle_attachment_resumes_after_a_crash_with_a_suspended_log`.
