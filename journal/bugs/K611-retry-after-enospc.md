# K611: The retry of a write that had found no space made a relayed QEMU stale

- **Found by** a tester, a model. The second fix of [K493](K493-repeated-writes-through-a-proxy.md) had introduced it.
- **Symptom.** A write to a shared disk got `ENOSPC`, the host restarted cleanly, and the retry got `EIO` for good.
- **Cause.** The failed write stayed among the possible repeats, and the disk did not have its content.
- **Fix.** A part of [K610](K610-equal-first-block.md) that fails with `ENOSPC` is forgotten. Forgetting the whole write was rejected: its reply can be lost too, and its other parts were applied.
- **Cost.** A failed part counts as not applied at all. A failed zeroing has no parts, so its retry is still compared.
- **Test.** `test_write_that_found_no_space_can_be_retried_after_a_restart`.
