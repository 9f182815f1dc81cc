# K1003: A replaced target opened and changed its store

Found by a model tester.

**Symptom.** A machine with a monitor and the replaced target booted before its link came up, and the store changed. No data was lost.

**Cause.** The answer of any monitor counted as acceptance, also of one that lacked the replacement.

**Fix.** A target opens its store only once a majority answers, which includes a monitor that has each committed replacement and wire level.

**Cost.** While most monitors are down, a starting target does not replay its log. `force` still opens it.

**Test.** `test_replaced_target_does_not_open_its_store_beside_an_outdated_monitor`.
