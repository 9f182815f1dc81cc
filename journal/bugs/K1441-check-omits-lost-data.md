# K1441: `check` listed no lost data if a target's list timed out

Found by a model tester, while measuring [K1440](K1440-silent-replaced-target.md). Release 0.3.0 has no such list.

**Symptom.** One block in each of 40 extents was corrupt on both targets, as `scrub` had reported. `check --timeout 60s` listed 40 lost ranges. `check --timeout 5s` listed none, and succeeded.

**Cause.** A target reads each of these extents again, which takes 0.3 s. The command ignored a failed request, on the assumption that the comparison of the replicas would fail too. That is a separate request, and was answered.

**Fix.** A timeout of an in-sync target is a problem of the check. The other targets list nothing, and one that is down still fails the comparison.

**Cost.** None. The list still takes 0.3 s for each extent, so thousands of them need a longer `--timeout`.

**Test.** `test_check_fails_if_the_list_of_unreadable_blocks_times_out`.
