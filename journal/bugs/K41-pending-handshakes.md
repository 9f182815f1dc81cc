# K41: The limit of pending handshakes applied to each channel

Found by the stress tester, a model.

**How it showed.** A peer without the key kept 16,000 handshakes pending on a target, which took 3.5 GiB.

**Cause.** Each channel's listener had its own list of 1,024.

**Fix.** The process has one list, and a further handshake closes the oldest of any channel, on that channel's thread. An equal
share for each channel would have refused the simultaneous connections of many hosts. Since OpenSSL bounds a
ClientHello at 128 KiB, 1,024 handshakes still take up to about 220 MiB.

**Test.** `NetworkTest.AllChannelsShareTheLimitOfPendingHandshakes`.

**Busy threads.** A thread without CPU closed its oldest handshakes late, and its queue of new sockets did not count. On an overloaded machine the
script once saw 3,781 of them, with 664 MiB. A socket now counts from its preamble on. While 32 evicted handshakes are still open, a new connection is closed
instead, unless its channel has no other. The cost is that a valid peer may have to connect again during such a flood. The test is
`NetworkTest.StalledThreadNeitherAccumulatesHandshakesNorBlocksAnotherChannel`.
