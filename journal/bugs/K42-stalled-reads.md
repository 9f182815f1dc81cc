# K42: A stalled disk caused no failover while clients only read

Found by the store and replication testers, both models. K113, a disk that stalls only its reads, has the same cause.

**Symptom.** A read still waited after 40 s, and `status` said `redundant`.

**Cause.** The only measure of a stall was the age of the log's oldest batch.

**Fix.** The stall that a target reports to the monitors includes the time for which a group has had reads in flight without completing any. Their existing rule
then promotes the backup. As for writes, progress counts rather than the age of one request, so that a deep queue is no stall.

**Cost.** One reading of the loop's clock for each request. A single read that hangs while others of its group complete is not noticed.

**Test.** `StoreReadError.StalledReadsCauseAFailover` fails without the fix.
