# K512: An interrupted `check --repair --zero-lost` later zeroed another disk's lost ranges

- **Found by** reading the code, and reproduced by a developer, a model.
- **Symptom.** A request was delayed, and a cut hid the exit of its command. The name then passed to another disk, whose lost ranges became zeros without anyone's consent.
- **Cause.** The repair lacked the confirmation of [K412](K412-interrupted-command-behind-a-cut.md). From reading: its first steps did not even test the timeout, and `--allow-degraded` applied to the host's stamps while the request still waited for its lock.
- **Fix.** The host probes the caller under the creation lock, before `--allow-degraded` applies, and again under the maintenance lock of each disk that it zeroes. Rewrites from a cache give nothing up, and need no confirmation.
- **Cost.** One round trip for the rebuild and for each zeroed disk. A command that is suspended for 10 s at that time fails or repeats the attempt. No message changes.
- **Test.** `tests/cluster/test_interrupted_repair.py`.
