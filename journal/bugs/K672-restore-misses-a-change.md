# K672: `attach --after` misses three changes of a disk

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** It succeeds after the disk was made shared and written, after two disks of the token exchanged their names, and after the token attached and wrote the disk again.

**Cause.** `--after` tests nothing on a shared disk. On other disks it compares only the token, and neither the disk's name nor the attachment.

**Open; no fix was tried.** The saved state would have to name each attachment instead of the token, which changes the command and the hook's metadata.

**Test.** `test_restore_is_refused_after_a_change` of `tests/known_bugs/test_attachment_limits.py`, an expected failure.
