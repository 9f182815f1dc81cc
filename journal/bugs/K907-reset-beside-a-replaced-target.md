# K907: `pair reset` gave up a pair whose replaced target had every saved write

Found by a model tester.

**Symptom.** The survivor's drive was lost before the spare had data. `pair reset` succeeded while the replaced target ran, and its store could then not be forced.

**Cause.** The reset checked only the two current entries of the view.

**Fix.** The monitors refuse while they hear another process for either position. The command refuses while its file lists a replaced node, because the monitors cannot know whether a machine that is off still exists.
A refused target gets no view, so it cannot prove that its store is blank, as a current one does.

**Cost.** Before the reset of a pair that has had a replacement, the operator renames the old entry.

**Test.** `test_pair_reset_is_refused_while_a_replaced_target_may_have_data`.
