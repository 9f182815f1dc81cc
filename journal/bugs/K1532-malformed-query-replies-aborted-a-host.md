# K1532: Two more malformed replies aborted a host

- **Found by** a model's audit of the checks and unchecked decodings that a peer's message reaches. No current primary sends such a reply.
- **Cause.** A repair and `disk list --usage` decode the list of occupied extents and the block counts without a test.
- **Fix.** The session validates both with the other replies, and ends if one is malformed.
- **Kept.** A monitor still aborts if it finds two leaders in one term, which is a broken invariant of the consensus.
- **Test.** `InvalidReply.EndsTheSessionAndNotTheHost`, cases 6 to 8.
