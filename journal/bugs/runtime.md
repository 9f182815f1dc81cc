# Bugs in the runtime

## A closed connection that was never reported

The scenario `primary-ahead` hung in most runs. The backup resumed with megabytes in its socket and a
dead primary, applied them, and stayed a backup; only `target_timeout`, an hour in that scenario, would
have noticed. The socket was no longer in the kernel's table, but its descriptor was open. A standalone
program showed the cause: a multishot receive that is armed on a reset TCP socket or a closed Unix
socket completes normally after 3 buffers of input, and never after 79. An orderly TCP close is not
affected. Each stream now also polls for `POLLRDHUP`, and uses single receives after it.
`StreamTest.ReportsAResetThatFollowsMuchUnreadInput` hung in 2 of 4 runs without the fix.

## A target that found its own store locked

One of 165 cluster tests failed at `cluster up`: a new target exited with "store is in use by another
process". The first guess was the formatting process, which is still running then. The holder was the
target itself. It reads the superblock, closes the store and opens it again. A kernel worker can drop a
completed request's reference to the file after the completion, through work that runs only when the
thread enters its ring, and that thread was asleep in the wait for the lock. The last `File` of a path now
unlocks before it closes. `FileTest.FileCanBeReopenedInTheCallbackOfItsLastRequest` failed in 6 of 6
runs on four cores without the fix and in 0 of 12 with it; on one core the race did not occur.
