# K467: A host did not wait for another host's close of a detached disk

- **Found by** reading the code, and reproduced in a unit test by a developer, a model.
- **Symptom.** A VM is refused as stale if it attaches a disk through a second host of its machine while the first one still closes that disk after `disk release`. No data is affected.
- **Cause.** `check_other_hosts` waits up to 2 s for an open record to end, but compared the state with its flags included.
- **Fix.** It masks the flags, as the only other reader of that field does.
- **Cost.** If the record stays, the refusal comes 2 s later.
- **Test.** `ClientRegistryTest.AnotherHostWaitsForTheCloseOfADetachedClient`.
