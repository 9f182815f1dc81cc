# K260: A monitor that had run since before a target's move did not end a cold start

Found by the simulator, in the fix of [K141](K141-former-machine-ends-cold-start.md).

**How it showed.** A target was replaced by a blank one at a new address, and `config apply` succeeded. Before it was in sync, most monitors and
its peer lost power. No shard served until the operator repeated `config apply`.

**Cause.** A blank store at another address than in the monitor's file ends no cold start, because the file may be newer than the view. The leader had read
its file before the move, so its file was the older one.

**Fix.** A monitor remembers that a committed and confirmed view has had the file's address. Its later views are not older than that file.

**What remains.** A monitor that is started with an outdated file cannot know that, and `status` asks for `config apply`.

**Cost.** None.

**Test.** `MovedTarget.BlankStoreEndsAColdStartUnderALeaderThatHasAppliedTheMove`.
