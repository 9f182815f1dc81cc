# K201: `host fence A B` succeeded and fenced only A

Found by the second operator tester, a model.

**How it showed.** The command exited with 0, and B's clients went on saving writes. `host unfence` and `target drain`, `undrain` and `grow` ignored a second name too.

**Cause.** CLI11 passes a surplus argument to the parent command, and `host` and `target` have an optional NODE of their own. No other parent command has a positional argument.

**Fix.** That NODE together with a subcommand is a usage error. No cost.

**Test.** `test_second_node_name_is_a_usage_error`, which fails without the fix.
