# K561: One failed read of the staged metadata left a joiner without any

A lead of a tester, a model. It was reproduced on the simulator, and not on real processes.

**How it showed.** A joiner with a full store had dropped its old metadata when both targets lost power. At its start, the read of `metadata.staged` failed. After `force` its metadata shard was empty, although the file was intact.

**Cause.** `resume_replacement` read the file once, and the replica then continued with the empty shard.

**Fix.** After an I/O error or a wrong checksum, the file is read again each second while it exists. The shard takes no role meanwhile.

**Cost.** If the shard is empty and that file is damaged for good, the resync of the metadata waits until the operator removes the file. Only the target's log says so.

**Test.** `MetadataReplacement.ReadErrorsOfTheStagingFileLeaveACompleteCopy` fails without the fix.
