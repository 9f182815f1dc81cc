# A model-labelled review of overrides, quotas, metadata repair, holds and client guards

A model that wrote none of the code read the main paths of 48a175b, b7a1c4b, b586606, 595250b, 932fbb0,
c304b6d, a50c271, 251b648 and 58e548b, and tried them on real processes with qemu-io and libnbd.

## Trials

| Fault | Variations | Result |
|---|---|---|
| A deleted disk's extents are reused, and the source dies in a resync | Two instants, of which one needed `force`; read on both hosts | No foreign data |
| A host has only read a discarded write | The writer restarted, killed, fenced, held, or stopped and held; a held host that never joined; `disk release` | The reader is stale, and the hosts agree |
| A host loses its runtime directory | Twice; with a lost summary block; with a `force`; in a full store | The client is stale |
| Delete and shrink under a stopped host | Full store; after a rollback, fence or hold; lost superblock; all other nodes restarted | Refused |
| Both client blocks of a stopped host are lost | The host restarts; a repair and a fence | Deletes are refused until then. Now a test |
| Hold | Paused host; power cut; host removed and added again; rollback | It lasts |
| A store full of data, and then 3,000 creations | Four hosts fenced; power cut; `force`; first writes to other shards | No wait, and `check` passes |
| A lost block on the forced target | Journal, bitmap, superblock, reservation batch | The saved data, or `EIO` |
| | Either copy of a stamp block | **Zeros** |

## Faults

| Fault | Outcome |
|---|---|
| One unreadable stamp block at a rollback zeroed up to 510 MiB that was saved while the copy was in sync, and `check --repair` listed no loss | Fixed: the extents become lost data. `test_unreadable_stamps_never_turn_saved_data_into_zeros` failed first |
| A recovery that scans the maps fails on a lost catalog page, and the repair ran the recovery before it rebuilt the page. Found by reading | Fixed by that order. The same test covers it |
| A lost superblock repeats the recovery of the last rollback. If a stamp block is lost too, its extents become lost data without a new `force` | Reproduced, and open. It needs a second record of the recovered volume epoch |
| Forced monitors with old disks forget a later hold, and the host rejoins | Reproduced, and listed in the limits of overrides |
| In a full store, the recovery cannot free an unstamped extent of an incomplete map block, so no disk opens. Found by reading | Open |

Keeping the data of an unreadable stamp was rejected, because it can be another disk's. Keeping the mapping
under the lost flag was rejected too: a repeated recovery runs beside clients, and could zero their overwrite.

## Changed tests

| Test | Assessment |
|---|---|
| `quota_test.cpp` | The tests of what a quota guarantees remain. `IsReleasedWhenAJoinerAnswers` became `ReachesAJoinerBeforeItIsInSync` |
| `FreezesAPrimaryThatHasLostItsConnection` | Had no successor. Added `ALostConnectionDoesNotRefuseARaise` |
| `IsFrozenOnceAnotherThreadKnowsOfAnExclusion`, `IsNotTrustedAfterAnExclusionThatThePrimaryHasNotSeen` | Their freeze rules are gone. `OfAnExcludedReplicaStaysReserved` tests the rule that replaces them, but without a paused thread or a late view |
| `DivergedHostIsFenced...`, `RunningMembersExposeOldDisks...`, `DiscardsMakeRoom...`, `ExtentsWhoseStampsDoNotFit...` | Assert the new behaviour instead of the old |
| `RefusesARegionOfAnUnknownFormat` | `DamageOfAnyByteMakesOnlyTheClientsStale` is stricter |
| `SpaceReclaim`, `JournalTest`, `Reconnect`, `StoreTest`, `AllocationTest`, the scrub test | Adapted setup, and assertions as strict |
| The observers and `may_be_stale()` | Exempt only skipped epochs and revocations that the view records |
| `FencedStopTest` | Follows a changed behaviour: `host fence` now also makes a flushed client of a stopping host stale |
| The edits of 47c74be and d34c1b7 | As strict, except that `OracleService` now reads nothing below `min_copies`, not even unchanged blocks |
| `test_write_with_one_copy_is_not_read` | Failed, because a rollback makes its reader stale. A read that returns must still have the old value, and a new client must read it. This edit is part of the review, so it needs another reader |
| `test_client_from_before_a_hold_stays_stale` | Its case of a stopped host was disabled. It now runs |

## Three intermittent failures

| Failure | Cause |
|---|---|
| `CreditOfAPausedHostDelaysNoWriteBeforeTheLastExtent` | Seeds 1 to 100 pass with durable quotas. The failure in the deleted quota code was not traced |
| Two `OldDiskWithNewerLog` tests | The premise, not 2186e9c: if the stalled write survives the power cut, the old disk's log is not newer, and no second override is needed. With `any`, 21 of 100 seeds fail, only in assertions about that override. Of 40 seeds, `keep_all` fails 26, `tear_pages` 14 and `tear_sectors` none. `drop_all` passes 100 |
| A lost journal without a `corruption` event | A close commits the client summary, which rewrites the journal's last block. If that write lands after the corruption, the journal is intact. 80 runs without the barrier did not show it. With the primary paused over the close, 2 of 3 did, and read the saved data. The barrier is right |
