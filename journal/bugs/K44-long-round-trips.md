# K44: Within the documented round trip, elections and failovers never finish

Found by the replication tester, a model.

**How it showed.** At 230 ms between the monitors there was no leader after 171 terms. At 200 ms to the monitors, a
sole target never committed.

**Cause.** A candidate started its next term after a fixed 150 ms. A link for the floors was dropped
`target_timeout` after the start of its handshake.

**Fix.** The delay doubles with each election that fails, and gets a pseudo-random part. The handshake has
`lease_timeout`, as for the heartbeats, and the request's time starts after it.

**Cost.** After several failed elections the next one starts up to 2.4 s later.

**Test.** `ElectionTest.FinishesWithinTheDocumentedRoundTrip` and
`FloorClientTest.SavesAFloorWithinTheDocumentedRoundTrip`.
