# K113: A disk that stalled only reads caused no failover, also under writes

Found by the core tester, a model.

**How it showed.** A read got no reply in 15 s, beside about 670 saved writes, and `status` said `redundant`.

**Cause, fix and test.** Those of [K42](K42-stalled-reads.md): only the log's writes counted as a stall, and now reads do too.
