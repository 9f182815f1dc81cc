# K150: `force --accept-data-loss=false` forces

Found by the operator tester, a model.

**How it showed.** The command ran. `disk set --single-writer=false` chose that policy, and `host fence --requester NODE --hold=false` ignored the requester.

**Cause.** The parser accepts a value for a flag, and its rules for required and needed options count only whether the flag is present.

**Fix.** No flag takes another value than `true`.

**Cost.** `--flag=false`, which the manual never offered, is a usage error.

**Test.** `test_flag_with_a_false_value_passes_no_guard`, which fails without the fix.
