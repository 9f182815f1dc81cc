# Plain export names and lock tokens

## Problem

With a plain export name the host sees only a process. It guessed the rest from QEMU's cookies, socat's parent, the shape of a flash device's
rewrite and program names, and it let the newest writer win. Seventeen known issues came from wrong guesses, and several fixes added one
(K518 from K493, K625 from K593). Attachments give an exact identity, so a plain name only has to be safe.

## Options for a first write beside a connected writer

The figures are from the design's trials with real guests against an NBD stand-in.

| Rule | Result |
|---|---|
| The newest client wins | A second start lost an fsynced file in 1 of 3 runs |
| That, if its reads are unchanged (0.2.0, for unknown programs) | It displaced an idle VM in 3 of 3 |
| That, after a flush of the older client | `qemu-img` overwrote a running VM's disk |
| Refuse at once | Not built: a destination can write before libvirt has ended its source |
| **Wait for the writer's exit, and fail if it writes** | Chosen |

The waiter commits a read barrier, so the writer's next write changes the header. It then tests the writer's claim every 10 ms, and probes the
disk, which gets a silent host fenced. A blocking request for the claim would need no polling, but a waiting request conflicts with later ones, such as a
restarted host's renewal of that claim.

## What the model and the tests showed

`models/plain_writer.pml` has 3,573 states, and each of its five variants fails.

- Testing the claims is not enough: two first writers both find none. The header's update is conditional on the revision from before the test.
- A restart replaces a reservation by a claim, and a stop does the reverse, so the claim is tested on both sides of the reservation. I expected that to be
  complete. Spin found that a host which starts and stops again within those three round trips escapes. That writer's data is committed, and the header makes it
  stale, so it costs availability only; the model assumes it away.
- Moving the test for an owner out of the counted takeover let 2,000 barriers starve the writer (`ReadBarriers.DoNotStarveTheWriter`).
- QEMU's `cont` blocks on the rewrite of a flash device, and libvirt ends the source only afterwards. So a destination's write that equals the content
  is a read. The design also let it replace the earlier reads of its range. That would permit a lost update, as when two guests set the same bit of a bitmap, and was left out.
- A writer whose host is stopped does not count as connected for a client that opens during the stop. That open has made it stale already.

Three guesses that permit remain, for migrations: the geometry probe (also in LUKS), the qcow2 header, and the rewrite of a whole flash disk.

## Lock tokens

A token is created when the holder asks for it, so a lock without one costs no more round trips. A release closes the token's connections and waits for
their ordinary close, which already drains and commits, and ends nested locks. Keeping them open to fail each request would have needed a second drain.

## The error of a fenced write

A host that learned of its fence failed its running writes at once, but a target could commit them until the fence record. Their replies now wait for the view
with the epoch bump. The handles are destroyed by then, so `Transmission` holds the replies. The simulator's checker lost its exception for such writes.
