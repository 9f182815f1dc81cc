# K1330: A target that exited during each opening was never replaced

Found by a model tester. The fix of [K1000](K1000-one-failure-uses-every-spare.md) had caused it.

**Symptom.** A target got a drive with other data near its end. It read the drive, exited, and was restarted 2 s later. With `spare_delay = 10s`, a ready spare was still unused after 75 s. Release 0.3.0 used it after 15 s.

**Cause.** No claim was granted while the target opened its store, which it did nearly all of the time.

**Fix.** The leader keeps the replacement `planned` while the target opens its store, but only for the first process that it has to wait for. The claim has no rule of its own for an opening.
The first attempt forgot that process whenever `spare_delay` began again. Each reboot of the target's machine causes that, so only an open store or a replacement now does.

**Cost.** A target that is restarted during such a late opening can be replaced. Its peer's verification begins after the opening, not beside it.

**Test.** `test_target_that_exits_during_each_opening_is_replaced`.
