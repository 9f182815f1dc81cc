# K672: `attach --after` misses three changes of a disk

Found by a model in the [review of attachments](../review-attachments.md).

**How it shows.** It succeeds after the disk was made shared and written, after two disks of the token exchanged their names, and after the token attached and wrote the disk again.

**Cause.** `--after` tests nothing on a shared disk. On other disks it compares only the token, and neither the disk's name nor the attachment.

**Fix.** The header has one list of the tokens that `--after` accepts, under both policies. A clean detach adds its token. Every change that a saved client cannot expect empties the list, a rename included. A host remembers the disk names that each token has detached, and a second detach of a name adds nothing.

**Rejected.**

| Option | Reason |
|---|---|
| The saved state names each attachment | It changes the command and the hook's metadata, and no hook runs at a hot-plug to update them |
| The header notices a token that attaches again | Another owner in between erases that token. The host that issued it is the only complete record |
| A shared disk accepts every token until its first policy change | A disk that is deleted and created again as shared accepts the token of its single-writer predecessor |

**Cost.** A detach from a shared disk takes one commit. Two safe restores are refused: one after 64 later detaches from a shared disk, and one of a VM that had the same disk unplugged and plugged again before its save, which storage cannot tell from the third case above.

**Tests.** `test_restore_is_refused_on_another_disk_or_policy`, `test_restore_is_refused_if_the_token_has_attached_the_disk_again` and `test_restore_of_a_shared_disk_permits_other_writers` of `tests/cluster/test_attachments.py`.
