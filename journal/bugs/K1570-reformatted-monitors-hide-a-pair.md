# K1570: After another `format` of the monitors, a pair that was down counted as empty

- **Found by** a model tester, who read the fix of [K969](K969-outage-reaches-other-pairs.md). No release has the bug.
- **Symptom.** With pair 0 forced and pair 1 down, `disk info` denied a disk of pair 1, and `disk create` took its name. At the return of pair 1, the real disk became `NAME.restored-1-ID`.
- **Cause.** A confirmed view that had never served excluded every name. `format` writes such a view for every pair, and only that pair's targets can refute it.
- **Fix.** Only the first view of an added pair has a complete, empty name filter.
- **Rejected.** Trusting a view that has never served while pair 0 has had no rollback also passed the test. After any rollback of pair 0, an added pair would block creations until its first start.
- **Cost.** A monitor of release 0.3.0 writes that first view with an incomplete filter, which excludes no name.
- **Test.** `test_pair_that_is_down_keeps_its_names_after_a_format_of_the_monitors`.
