# K324: A blank target that could not connect to its peer was never formatted

- **Found by** a tester of the store's fixes, a model. A regression from the first fix of [K248](K248-grown-store-is-larger.md).
- **Symptom.** A replacement that accepted its peer's connections, but could open none, waited without end, and the data kept one copy.
- **Cause.** It asked the peer for its capacity before the format.
- **Fix.** The peer's hello, which permits the format, carries the capacity.
- **Cost.** One more field in that message.
- **Test.** `StoreReplacement.NeedsNoConnectionToThePeer` fails without the fix.
