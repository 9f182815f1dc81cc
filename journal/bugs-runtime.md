# Bugs in the runtime

## A closed connection that was never reported

The scenario `primary-ahead` hung in most runs. The backup resumed with megabytes in its socket and a
dead primary, applied them, and stayed a backup; only `target_timeout`, an hour in that scenario, would
have noticed. The socket was no longer in the kernel's table, but its descriptor was open. A standalone
program showed the cause: a multishot receive that is armed on a reset TCP socket or a closed Unix
socket completes normally after 3 buffers of input, and never after 79. An orderly TCP close is not
affected. Each stream now also polls for `POLLRDHUP`, and uses single receives after it.
`StreamTest.ReportsAResetThatFollowsMuchUnreadInput` hung in 2 of 4 runs without the fix.
