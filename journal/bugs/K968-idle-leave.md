# K968: Leaving an idle pair blocked opens, and turned a lossless `force` into a rollback

- **Found by** a model tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Opens and commands waited for a merge | The host stopped serving, and then waited for its background tasks | It leaves only while none runs. `DiskManager::shut_down()` also cancels them | `LongMerge.IdleHostThatContinuesTheMergeStillServesThePair` |
| The host was never ready again after `disk release` | A released record counted as a pending reopen in a pair that the host had left | Only a member reopens disks | `PairRouting.HostStaysReadyAfterItHasLeftThePairOfAReleasedClient` |
| `force` made every VM stale, although it lost nothing | A `stopped` host cannot confirm the forced log | Primaries append a fence record for a stopped host's last epoch, as they did for a fenced one. It follows all that the host has seen, so a log that has it needs no answer | `PairRouting.ForceThatLosesNothingIsNoRollbackAfterAnIdleLeave`, `ForceThatLosesTheWriteOfAHostThatHasLeftIsARollback` |

- **Rejected.** Ending an idle membership by a fence gives the same record, but also an event and an alert each minute. A position in the host's entry needs a new format.
- **Cost.** One record in each shard, and a second in the metadata shard, for each clean leave. A rollback that only a stopped host causes starts after two `fence_timeout`s instead of at once. With a monitor or target of release 0.3.0, the result is a rollback, as before.
