# K117: `format` ignores monitors that answer with another version or key

Found by the operator tester, a model.

**How it showed.** With a new package beside running nodes of the old one, or with another key, `format` accepted a
node of a serving cluster.

**Cause.** The guard took every error for the absence of a cluster.

**Fix.** A monitor or target that refuses the key, violates the protocol or closes the connection is running, and
`format` fails.

**Cost.** A proxy that accepts connections for a node that is down also makes `format` fail.

**Test.** `test_format_refuses_beside_nodes_with_another_key`, which fails with the program of 3321fdc.
