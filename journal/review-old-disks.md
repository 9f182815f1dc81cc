# Review of the exact floor, cold starts and store faults

A model-labelled review of 2523944, 6cb7aa5, ccdbfab and 8953a98, and of the tests that they, 2b4cfe9 and 3b2e262
changed. The model that did it wrote none of those commits. The trials used real processes, qemu-io and libnbd.

## Fixed

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| A host was paused while monitors with old disks made a cold start. They took its unknown epoch for a sign of their own lag and renewed its lease. It ignored their lower view versions, and served a discarded write from its cache, also after `force`. | Views are ordered by cold start, then version. A lease needs a view of the same cold start. | `test_host_with_a_lost_view_serves_nothing_from_its_cache` |
| The floor was requested before the marker was written. After a process crash in between, one damaged data block made the batch count as torn, the log ended below the floor, and every shard waited for `force`. | The marker is written first. | `test_damaged_data_of_a_batch_that_waits_for_the_floor_needs_no_force` |
| A target whose only current store was unlinked kept acknowledging writes as saved. | A lost store does not count toward `min_copies`. | `test_write_is_not_saved_while_only_a_lost_store_has_it` |

Refusing host epochs below the override's epoch floor would have covered only `force`, and left the host waiting
until a restart. A counter cannot number the cold starts, because the lost views may include one.

Delaying writes protects none of the earlier data, and also stops them for a renamed store. But a flush must not
promise what the target knows to be false, and the resync or the rename back ends the wait. Writes are still
acknowledged for one heartbeat and one view change after the loss.

Two existing tests changed with that fix. `test_data_survives_the_loss_of_both_stores` expects `writes_wait`.
`OracleService` issues no read below `min_copies`, where `PrimaryLog::read()` returns withheld versions.

## Open

- **Silent loss, reproduced.** Both targets are in sync, and all power is cut within 40 ms of a commit. One store is
  then blank, and the other has a damaged data block in its last batch. The floor of two copies lags, so the batch
  counts as torn, and its intact blocks read as older data. No surviving node can tell this from a torn write. The
  options are to wait for `force` whenever a batch was dropped and the peer has lost its copy, which also stops after
  real torn writes and needs a durable record of the drop, or an exact floor for two copies as well.
- A damaged header of a sole copy's last batch loses nothing silently. After a crash or a power cut every shard waits
  for `force`, and after a clean stop the parity restores it. `status` calls that disk stale, not damaged.
- From reading: `add_peer` needs the committed position, not the requested floor. If the primary fails at that moment,
  the joiner can be below the floor and waits for it, as it would have a moment earlier.
- `floor.pml` has no hosts and no damaged batches, so it could show none of these faults.

## Trials without a finding

| Trial | Result |
|---|---|
| Two old monitors; the third old, empty or current; the newer target absent, then started | Waits, and the current disks return all 100 writes |
| An old sole copy after a power cut, or a crash of it and the writing host; also with two old monitors, one empty one, or one without its floors | The same |
| Two monitors reboot under contended load, with target-1 running, late, or overridden | No error and no fence |
| Unlink a store, and drain its peer | The drain is refused, and the data is intact |

Reading found no lifetime fault in the floor client and server, the state file or the store opener.

## Changed tests

| Test | Assessment |
|---|---|
| `test_requests_of_a_closed_connection_never_follow_its_successor` | Weaker: the new default policy moved it to a single-writer disk, whose gate also stops those requests. It now runs with both policies. |
| `StoreTest.ReadErrorsDoNotShortenTheLog` | Weaker: it now supplies the known position. Without one, an unreadable last batch is dropped, which is the open case above. |
| `StoreTest.DamagedMetadataOfTwoBatchesBeforeTheLastIsCorruption` | As strict: `DamageTest` requires the repair of one batch. |
| `test_fence_the_host_that_an_unproven_target_waits_for`, `PolicyTest.UnprovenPrimaryBesideAnOldCopyWaitsForEveryActiveHost` | As strict. Each former scenario has a test of its new result. |
| `test_damaged_data_in_the_last_batch_is_an_error_for_one_block` | Misses the last batch if its signal is 20 ms late. `StoreTest` covers that deterministically. |
| The others | As strict or stricter. |

Of 47 new cluster test cases that ran against a6518d9 with a timeout of 25 s, 39 failed. The other 8 check that
the new refusals spare what worked before, or behaviour that was already right. The new unit tests were only read.
