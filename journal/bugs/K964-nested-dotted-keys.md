# K964: Nested dotted keys crash the configuration parser

Found by a model tester: 120 nested inline tables with 900 dots each overflowed the stack.

**Cause.** The guard bounded the dots of a line, but the depths of nested lines add up.

**Fix.** A key has at most 16 parts, and the parser itself limits the nesting of values to 256. Dots in strings and comments no longer count.
Bounding the sum of all dots would have refused large clusters, whose addresses have most of them.

**Test.** `ConfigTest.DottedKeysInNestedTablesAreRejected`. There is no cost.
