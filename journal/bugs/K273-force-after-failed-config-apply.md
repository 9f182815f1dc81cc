# K273: After a failed `config apply`, `force` left a moved target refused

Found by the membership tester, a model, in the fix of [K141](K141-former-machine-ends-cold-start.md).

**How it showed.** After a power cut one target was dead, and the other had a new address. `config apply` failed, because the cold start had not ended. After
`force`, the monitors refused the forced process, and nothing served until a second `config apply`.

**Cause.** `force` recorded only an address that no command had named, and the failed command had named it.

**Fix.** It records every address that differs from the view's.

**Cost.** None.

**Test.** `test_force_records_the_address_that_a_failed_config_apply_has_named`, which fails without the fix.
