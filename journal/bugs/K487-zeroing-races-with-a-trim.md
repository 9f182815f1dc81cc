# K487: An unaligned write-zeroes that raced with a write and a trim got `ENOSPC`

Found by the core tester, a model, once in a random fault run. It is a remainder of K65.

**Symptom.** On a full store, a write-zeroes of part of a block failed with `ENOSPC`. With 24 connections that zeroed
512 bytes of 48 blocks, while another host wrote and trimmed those blocks, 8 of about 16,200 requests failed.

**Cause.** After a refused write of zeros, `DiskIo::write_zeros` read the bytes, and wrote once more if another client
had filled the block. A trim between that read and the write made it need space again.

**Fix.** It repeats both steps until the write succeeds or the bytes are zeros. Under the same load, none of about
15,400 requests failed.

**Cost.** Each repetition waits for another refusal. It occurs only if another client has filled the block again.

**Test.** `FullStoreTest.APartialBlockIsTrimmedWhileItIsFilledAndTrimmedAgain` fails without the fix. It changes the
log's blocks directly, because random and scripted requests of a second simulated host did not hit the interval.
