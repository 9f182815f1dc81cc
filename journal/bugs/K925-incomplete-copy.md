# K925: A waiting target opened a store that was still being copied

Found by a model tester.

**Symptom.** The target served during the copy, which then overwrote saved writes.

**Cause.** It polls its path, and a recovery reads only the checkpoint and the end of the log. A full scrub would not help, because the rest of the copy overwrites free segments.

**Fix.** `CopyDetector` refuses a file while the kernel says that another process has it open for writing. Nothing shows the end of a copy to a device, or of one in several runs of `dd`. So a device whose count of written sectors has risen,
or a blank file that has become a store, is opened only after a restart. A store that is mounted, attached or renamed to the path opens as before. A quiet period was rejected as a guess.

**Cost.** That restart, which the manual already asked for.

**Limit.** A target that the operator starts during a copy to a device is [K1265](K1265-start-during-a-copy-to-a-device.md).

**Tests.** `test_store_that_is_written_in_place_is_opened_only_after_a_restart` and `test_file_is_opened_once_its_writer_has_closed_it`.
