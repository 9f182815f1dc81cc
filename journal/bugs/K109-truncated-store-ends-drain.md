# K109: A truncated store ended its peer's drain and destroyed the peer's data

Found by the core tester and the operator tester, both models.

**How it showed.** The serving target's store was truncated while its peer was drained. The monitors ended the drain, and the resync
wrote lost blocks over the peer's intact ones, with no step by the operator.

**Cause, fix and test.** Those of [K85](K85-truncated-store-feeds-resync.md): the resync took the missing data for lost, and now waits for it. The tester's
script passes.
