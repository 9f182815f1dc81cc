# K408: Discard masks stalled small trims on a full store

Found by the core tester, a model, in an attempt to fix [K70](K70-enospc-with-free-space.md) that no release has. It includes K409 and K410.

| Id | Symptom | Cause |
|---|---|---|
| K408 | With the store full and the metadata reserve used up, small trims took 300 ms each in turn, and a clean stop failed | Each asked for the space of its mask's block, and waited for the refusal |
| K409 | A new disk inherited a deleted disk's masks. A small trim freed an extent of written zeros, whose overwrite failed with `ENOSPC` | Only `NO_HOLE` cleared a mask |
| K410 | Trims before an extent's first write did not count | Holes had no mask |

**Fix.** The masks are removed, which ends K408 and K409. K410 is one of the open cases of K70.

**Cost.** K70 is open as before.

**Tests.** With the masks, `SmallDiscards.NeedNoSpaceInTheMetadataShard` fails. With their first version, `KeepZerosThatAnyHostHasWrittenInBetween` and
`OfAFreedExtentDoNotCountForItsNextData` do too.
