# K1000: One failure used up every spare

Found by a model tester.

**Symptom.** With devices whose reading takes longer than `spare_delay`, each spare was replaced by the next during its check for blankness.

**Cause.** The check followed the assignment, and a target without a running resync counted as failed, whatever it did.

**Fix.** The spare checks before its claim; see [the design](../spare-readiness.md). A target that formats or opens its store reports no problem while its reads complete, and is not replaced meanwhile.
The end of the opening restarts the delay. Its start does not, or a target that exits at each start would never be replaced.

**Cost.** A target that stalls while it opens its store is replaced up to two periods of `spare_delay` after its last read.

**Tests.** `tests/faults/test_slow_spares.py`.
