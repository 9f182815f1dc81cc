# K1174: After a rollback, `attach --from plain` accepts a stale source

- **Found by** a model tester.
- **Symptom.** A VM with a plain name lost a saved write to `force`. `attach --from plain` then succeeded without `--trust-source`.
- **Cause.** The only evidence of a stale source was in the disk's header, which the rollback had reverted.
- **Fix.** The option is gone, because it could not name its source ([ownership](../ownership.md)).
- **Test.** `test_plain_writer_and_plain_vm_exclude_an_attach`.
- **Cost.** That of K31.
