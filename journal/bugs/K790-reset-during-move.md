# K790: an unfinished copy becomes the disk after a reset

A model-labelled review reproduced it on real processes: power fails during `disk move`, the source pair is reset, and the destination is forced.
The settlement took the source's missing entry as proof that the move had completed.

The cause is wider. A settlement asks the source whether the move has committed, and any rollback makes that answer worthless:

| History | Former result |
|---|---|
| Interrupted copy; the source is reset, or the disk is deleted or renamed there; the destination is forced | The unfinished copy got the disk's name |
| A complete move; the destination is forced back into the middle of the copy | The same |
| Interrupted between commit and activation; the source is reset | The only copy, which was complete, was deleted |

| Option | Verdict |
|---|---|
| Record the source's volume id, and delete the copy if it has changed | The first proposal. It covers only a reset, and deletes the complete copy of the third row |
| Mark the copy as complete before the commit | It adds a commit to the pause. It proves nothing after `force`, which rolls each shard back separately |
| **Activate only with proof of the commit, and delete only with proof of the abort. Otherwise keep the copy under another name** | Chosen. The record has both volume epochs. One transaction renames the copy to `NAME.unverified-PAIR-ID` and makes it ordinary |

`models/move_rollback.pml` checks the rule, and fails with either former one. The simulator's `RolledBackMove` tests run the first and third rows.
