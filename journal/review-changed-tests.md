# Are the changed tests as strict as before?

A model-labelled review of every line that was removed from or changed in `tests/` between 49ed8567 and 0d04746a, by a model that wrote none of them.
The reference is [who may write a disk](ownership.md).

| Change | Verdict |
|---|---|
| The clients of the fault tests, the simulator and pytest, and `QemuClient`, have names that start with `fencevol` | As strict. They keep the write-back cache: `test_tokens_and_the_clients_of_tests_and_benchmarks_lose_unflushed_writes` checks all but the simulator's, whose mutations need lost writes. They no longer meet the refusal of a QEMU that has its disk from another host; three cluster cases do |
| Guests with plain names became write-through, without a changed line | **Loosened.** The fenced guest now also runs with a token, and the OCFS2 guests have tokens |
| The fault tests' successors always run `handover`, and repeat a command that a stop or fence has interrupted | As strict. A write no longer hands a disk over |
| The simulator's VM detaches with a reason, and reads before its handover; its snapshots have 8 regions instead of 2 | Stricter |
| Tests of plain migrations, `--from plain` and flash devices are deleted, with the expected failures of K31, K419 and K780 | Justified: tests of the refusals replace them. The ext4 guest has lost its cancelled migration; `test_aborted_migration_leaves_the_source_running` has one |
| A successor's read or flush, not its write, detects a lost owner; a successor resumes; a restore needs `--saved` | As strict, by the new rules |
| A token's stale disks may name either reason | Justified: one stale disk makes the others stale |
| Orphans of a lost lock may be refused by a new message, and one test opens with a read | As strict. Every plain write fails there now, and a new test has the write |
| K30 and K311 have become K1120 and K1121; K33 expects `EIO`; K560 must pass | Justified. K33's block is not in the copy |
| `test_fence_waits_for_a_journal_block_that_the_peer_may_have` has fence timeouts of 80 s | As strict. They keep an automatic fence from preceding the damage; the command's fence must still wait |
| A dirty bitmap lists a whole trimmed extent | As strict: an exact expectation, which K910 needs |
| `TheLossOfAllBlocksButTheMapsLosesNoData` expects unmapped extents to fail until `--zero-lost` | Justified by K1312, and it now reads every written extent |
| Two `RepeatedResets` cases choose their disk's shard; the drain's refusal names the fence; a spare is `unusable`; LUKS headers come from cryptsetup; the hook is a copy | As strict. No limit, timeout or seed has changed |

The review did not run the OpenStack and libvirt tests, and did not judge new tests.

## Second review

Another model read the first reviewer's own changes, three of its verdicts, and the test lines that changed between 0d04746a and ef37b0ba. These verdicts are model-labelled too, and nothing was run.

| Change | Verdict |
|---|---|
| The [strict checkers](strict-checkers.md), 24dae0a9 | Stricter, and K575's test rightly has the opposite expectation. One exemption is new and correct: `host fence` or a rollback excuses a stale attachment even without an observed fence |
| `target-slow` raises its delay, 17521f95 | **Loosened.** It does so whenever the target is still in sync, whatever the peer's latency, and no test reads `raised_delay_ms`. A product that excludes a disk of 200 ms but not one of 50 ms now passes both cases. The smallest delay that real processes must exclude is now 150 ms; `SlowDisk` has 20 ms in simulated time The commit was reverted |
| The guests' tokens, e49d276d | Stricter. The fenced guest keeps its plain case. No OCFS2 guest has a plain name any more |
| `TheLossOfAllBlocksButTheMapsLosesNoData` | Justified by K1312, and stricter for data: it reads every written block. It no longer compares the lost ranges of the first repair, only those after `--zero-lost` |
| The fence timeouts of 80 s | As strict. The assertions are the same, and `status` must still show the waiting fence |
| The two `RepeatedResets` cases | As strict. Both bounds of the fence's time are the same |
| Lines changed after 0d04746a | As strict: a wrapped line, a shorter test name, and five waits for the same log lines. The mutations have new seeds, and two of P7 now have far later ones: 1172 and 475 instead of 27 and 26 |

## Third review

Model-labelled verdicts on three corrections of fault tests, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| `find_block_offset`, daf9c46d | As strict. The four tests keep their faults and assertions, and a missing block still fails them. The remaining unaligned searches are for random blocks, or in a fixed store |
| The last wait of `test_write_to_another_pair_fails_after_a_fence_in_the_locks_pair`, 05f9ce32 | Justified: no client of a shared disk survives a fence in its pair. The refusal of the write under the lost lock is asserted as before, and release 0.3.0 failed the test in 3 of 4 runs. The wait now also covers the plain client. That fence ended it in 8 of 60 runs on a busy machine, and those runs prove less |
| The setup of `test_disk_stays_for_a_plain_client_that_the_destination_would_refuse`, 749e8a2c | Justified: the open now waits for the pair whose registry is outdated, so that pair can no longer answer after it. A deleted registry makes the client stale instead, and both assertions are unchanged |

## Fourth review

Model-labelled verdicts on the tests that the fixes of K1266 and K910 changed, by a model that wrote neither.

| Change | Verdict |
|---|---|
| `test_writer_behind_a_paused_socat_does_not_resume`, dfb442e2 | Right, and stricter for data: both cases must be refused. It gives up the resumption of a shared disk's writer behind a known proxy, which is the fix's recorded cost. Both cases now pass by the proxy's name, but `test_client_of_any_name_resumes_only_if_it_has_read_its_reply` still tests the unread reply |
| The shared case of `test_writer_resumes_although_its_proxy_had_a_second_connection` is dropped | Justified: it expected the resumption that is now refused. The single-writer case is unchanged |
| The socat client of a shared disk only reads in `test_client_survives_a_clean_restart_but_not_a_crash_with_a_rival` | Justified, by the same rule. It still checks the data after each restart, and the other three cases still write |
| `ADirtyBitmapCoversWritesAndTrimsThroughMerges` calls `trim()`, ab25cd21 | As strict. The expected ranges are the same, and `ADirtyBitmapListsZeroedHoles` has the zeroing |
| The expected failure of K910 is deleted, and `test_backup.py` has a helper | Stricter. `test_bitmap_lists_each_change_that_leaves_a_hole` has the same trim of a saved block, and compares the whole bitmap |

## Fifth review

Model-labelled verdicts by a model that wrote none of the changes. It only read them, and ran nothing.

| Change | Verdict |
|---|---|
| The simulator's snapshot commands stop with the recovery, e55d9da2 | **Slightly loosened, and not shown to be right.** The faults, the workload during them and all checks are the same, and every image is still read and deleted. But no seed runs snapshot commands during the applications' contention or the VM's completion any more, and nothing replaces that. Nobody has listed what filled seed 273's store: about 11 images of 32 data blocks explain a third of its 1,049 blocks. Merges that fall behind the deletions would look the same. The same commands run for 30 s before, so another seed can fill its store again. As strict would be the old workload on a store that is shown to hold it |
| `CopyWithoutItsHeaderDoesNotBecomeTheDisk` cuts the power at the settlement, 13beded9 | Justified, and as strict for its subject. `move.settled` is counted after the commit and before the second wait for the floors, so the old stores are still accepted and only the header check keeps the source. An event replaces 20 ms, and both assertions are unchanged. Later cuts belong to `StoresWithoutTheActivationAreRefusedOnceTheSourceIsGone` |
| `AStagedBlockIsNotLost` expects the read to succeed, d6f79c0d | Justified by K1362, and stricter: K242's `corruption` still fails it, and so does `unavailable`. It does not compare that read's bytes; `verify_blocks` reads the block again afterwards. It no longer covers the answer `pending` for a staged block that the joiner cannot send |

## Sixth review

Model-labelled verdicts on the changes since a249dce5, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| K980's expected failure became an ordering test | **Was looser:** a read that waited for 4,095 of 4,096 trims passed. It now may wait for 1,024, and failed 4 of 4 runs before the fix. The former bound of CPU time also counted the delays of the test's own process |
| K983's expected failure became a unit test | **Was looser,** because no test measured a real host. The former test is back, and fails on release 0.3.0 |
| The test of a new pair created one disk | **Was looser:** the host may not have known that pair yet. The ten creations are back |
| K1010's VM reconnected only after the first move | **Lost the original case,** which is back as a parameter |
| K971's test has 5 rounds instead of 100 | As strict: both cases deadlock on release 0.3.0, and they now compare the data |
| The random operator excuses the layer limit | **Loosened for the open K1270,** which has an expected failure. It needs a deferred merge during that command, but of any disk or pair |
| `ReadingASnapshotGetsNoHostFenced` and two others isolated their host instead of crashing it | **Was looser.** 29194cd1 has restored them, with the behavior that they assert. K1233's test then got a `stall_timeout` of 5 s; the bound itself is in `InspectedHost` |
| The expected failures of K1004 to K1006, K1008 and K1371 | As strict. The freed blocks are counted in `SpaceReturn`, and K1006's one move must be refused with its size. K1371's excuse is gone from the checkers |
| `AClonesTemplateOutlivesItsNames` expects 3 blocks, and the repair tests degrade their pair | Justified by K1005: the template is now merged, unless the merge is deferred. The content is compared as before |
| `test_crash_of_nova_after_the_pivot_reverts_nothing` | Stricter: it verifies five refusals by their message, instead of two by their status. Only read |
| K973, K985 and K1233 allow 50 s or 2,000 passes instead of 5 to 6 s | As strict for their subject, since the old waits had no end under the new settings. They assert no short time, and make one attempt instead of ten |
| Hot blocks have a probability of 0.05, and exited openers 0.3 | Stricter than the default runs, which had neither. No option gives hot blocks their former 0.3 |
| K947 and K949 expect a refusal instead of a resumption | Justified: the refusal is the fix, and both tests then complete the handover or the move |
| K1451's expected failure uses a shared disk | Justified: the former case is fixed, and has its own test |
| The export list must fail after a `target_timeout` of 3 s | Stricter, because it compares the error. The former 60 s hid the outage |
| Two tests block the input by 512 reads; the migrations have 12 sources | As strict. One read no longer blocks it, and a source has one successor. The assertions are the same |
| `PendingSnapshotOfACrashedHostDoesNotPreventAMove` accepts a published snapshot | Right, but a seed that publishes it does not test the fix |
| `PipelinedTrims...` has more memory; two NBD tests wait for a state; `overwrite_with_skew` has a parameter | As strict. The first could not reach its count, and the default parameter draws the same numbers |
| The other expected failures that became tests: K951, K965, K967 to K969, K972, K982, K1009, K1011, K1014, K1255, K1452, K1461 | As strict or stricter. K965, K969's move and K1009 make one attempt instead of ten, so a starved machine can miss their race |

Four new tests could fail on a starved machine, by reading, and were corrected. A `detach` with a timeout of 300 ms is repeated until it has begun. `upgrade finalize` has no timeout of 1 s.
K982's test has its long timeouts again, and K1240's waits for its event.
The new expected failure of K1601 is a race of up to 5,000 attempts. In 12 runs it needed at most 54.

## Seventh review

Model-labelled verdicts on the changes since 34a49120, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| K1671: the test of full journals maps its extents by cached writes, in memory, and waits for redundancy | The old test was wrong: it needed a fast drive, and could kill the last copy. As strict for its subject, with the same hosts, sizes and timeouts. It no longer compacts against a drive's latency. Only read |
| K1247: the recording client counts libnbd's "external event 0" as a disconnect | The old checker was wrong, because that `EINVAL` is libnbd's own. As strict: it applies to that text, and only during an open |
| `fencevol-bench` repeats its first `status` | As strict: it repeats only a timeout, before any load or fault |
| K1620's expected failure became `test_template_merges.py` | **Was looser:** its pauses were shorter than its `fence_timeout`. `test_deferred_merge_does_not_fence_a_host_after_the_fence_timeout` restores the pause of 20 s. The former test also passed once |
| K1014's expected failure became a test | **Was looser:** the read had to wait for 1 s instead of 120 s. It now also asserts that the host has stayed in the pair |
| K1601's race of 5,000 connections became a test with a paused host | As strict, and deterministic. An open starts the probe instead of an unlock. The former test also passed once |
| The expected failures of K660 and K1590 became tests | Stricter. K1590's new expected failure is the hot-plugged case, which stays open |
| The backup test expects `vm-1.base`; a fixture has moved; a helper takes a pid | As strict |

New tests that could fail on a starved machine, by reading, and their corrections:

| Test | Race | Correction |
|---|---|---|
| `test_template_merges.py` | The host could be paused within the 20 ms for which it keeps a catalog or bitmap lock. A command could also run on host 1 | An attempt in which a request waits for such a lock is repeated, at most twice. A wait for a map or for data still fails. The commands know only host 0 |
| `test_write_is_applied_once` | The proxy's socket existed before its `listen()` | It gets its name afterwards |
| K1710's expected failure | A master that served both hosts in turn would keep the order. The killed target could have the last copy | The waiters alternate in pairs, and the test waits for redundancy |

The one reported hang of the first did not repeat, even with drive delays of up to 400 ms. A pause during a command of that host gave such a hang, and the second attempt then passed.
