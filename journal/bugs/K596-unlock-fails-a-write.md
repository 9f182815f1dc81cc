# K596: An unlock failed a write of the same handle

- **Found by** the clients tester, a model.
- **Symptom.** While about 146 other connections left their replies unread, a `libfencevol` write got `EIO` after 2 s if another thread of its handle released a lock.
- **Cause.** A connection always gets memory for one operation if it holds none. The unlock held some and waited for the write, whose header had been read. The write waited for that memory, until it was timed out as stalled.
- **Fix.** A started request gets memory whenever its connection has no other disk operation and no unsent reply. The tester's script then passed with up to 400 such connections.
- **Cost.** A connection can hold one block besides its application requests.
- **Test.** `LimitsTest.StartedWriteDoesNotWaitForTheMemoryOfAnApplicationRequest`.
