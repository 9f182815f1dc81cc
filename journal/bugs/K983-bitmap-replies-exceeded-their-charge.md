# K983: Unread bitmap replies exceeded the host's memory

- **Found by** a model tester.
- **Symptom.** Four connections with 30 bitmaps each took the host past 1 GiB, where 163 MiB are promised.
- **Cause.** A block status request was charged 256 bytes for each extent, but had up to 32 KiB of reply for each context, and 64 concurrent lookups.
- **Fix.** Each context is an operation, which is charged for its lookups and its reply before it starts. Without memory it covers less, down to one extent.
- **Cost.** A connection runs three large bitmap queries at a time. The chunks of a request's contexts can arrive in any order, as NBD permits.
- **Test.** `LimitsTest.UnreadBitmapRepliesAreBounded`. Each context is also a step of the loop's scheduler (`BoundedTurnsTest`).
