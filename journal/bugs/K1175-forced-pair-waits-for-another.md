# K1175: A forced pair opens no disk while another pair is in its cold start

- **Found by** a model tester.
- **Symptom.** After a power cut, pair 0 was forced while pair 1 stayed down. No disk of pair 0 opened, and `status` called that pair only degraded.
- **Cause.** `force` can restore a disk that has since moved, so a forced pair's answer counts only after all candidates have answered. A pair in its cold start is a candidate for every name.
- **Fix, in part.** `status` names the wait and its remedy. The wait stays.
- **Rejected.** Trusting the other pair's stored name filter. A cold start cannot prove that the monitors' drives are current, and their reply does not tell an unconfirmed filter from a saturated or reset one.
  A VM could then start from an outdated copy, and its new saved writes would be renamed away at the other pair's return.
- **Tests.** `test_status_names_the_pair_that_the_opens_of_a_forced_pair_wait_for`, and an expected failure in `tests/known_bugs/test_forced_pairs.py`.
