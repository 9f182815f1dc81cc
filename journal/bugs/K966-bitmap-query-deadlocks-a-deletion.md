# K966: An abandoned bitmap query deadlocked `snapshot delete` and `disk rename`

- **Found by** a model tester.
- **Symptom.** A client sent its first bitmap query and exited, while one command locked both of its snapshots. That command never ended.
- **Cause.** The query queued for the older snapshot's open lock, which the command held. The command's probe of the newer snapshot waited for that client's close.
- **Fix.** The query tries the lock every 10 ms, and gives up once its client has closed.
- **Cost.** One round trip for a client's first query of each bitmap.
- **Test.** `LayerIoTest.TheBitmapQueryOfAClosedClientDoesNotWaitForTheOlderSnapshot`.
