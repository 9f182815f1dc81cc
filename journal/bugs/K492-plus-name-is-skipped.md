# K492: A disk named `++` was silently skipped

Found by the operator tester, a model.

**How it showed.** `disk create --size 1M x ++` and `disk delete x ++` succeeded, and acted only on `x`.

**Cause.** CLI11 takes `++` for the end of a subcommand. The fix of K13 escaped only brackets.

**Fix.** That argument is escaped too.

**Cost.** None.

**Test.** `test_name_of_two_plus_signs_is_not_skipped` fails without the fix.
