# K939: After an automatic fence, two copies of a VM write

- **Found by** a model tester, after a model had recorded it from reading (J4).
- **Symptom.** A VM was started elsewhere with only some of its disks. The fenced host returned, and the old copy continued with the others.
- **Cause.** Each attachment decided on its own resumption.
- **Fix.** [A token resumes all of its disks or none](../token-resumption.md). A read-only attachment of a snapshot now resumes, because it would otherwise cost its VM every disk.
- **Tests.** `test_token_resumes_all_of_its_disks_or_none`, and the three tests after it in `tests/cluster/test_resumption.py`.
- **Cost.** A VM with a shared disk does not survive its host's crash. A resumption waits for each pair of the token.
- **Limit.** By the code, a host that is fenced in one pair serves the other disks of a token until a heartbeat tells it so. Each disk still has one writer. That was not reproduced.
