# K1259: The zeroings of an exited client delayed its disk's deletion

- **Found by** a model, in earlier runs.
- **Symptom.** After a client had sent thousands of `NO_HOLE` requests of 1 GiB and exited, `disk delete` waited for minutes.
- **Cause.** A close waits for the started requests, and only the release of a lock cancelled them.
- **Fix.** A connection that ends without `DISC` cancels its modifications if one of them is a zeroing of over 1 MiB. With `DISC`, NBD requires their execution.
- **Test.** `LimitsTest.ZeroingOfAClosedConnectionIsCancelledUnlessADisconnectFollowsIt`.
