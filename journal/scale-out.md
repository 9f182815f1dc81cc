# Several pairs on separate machines

## Questions that one machine cannot answer

On one machine all pairs share one disk and no link, so adding pairs adds nothing.

1. One pair carried 60,000 ops/s, because of the link between its targets. How few pairs carry the main job, and how
   does a saved write then compare with two round trips and a sync? Smallest cluster: 8 machines of hosts, and 4 pairs.
2. Does the rate grow linearly up to 16 pairs, with the fleet's skew? Smallest cluster: 16 pairs, whose parts first
   run the smaller sizes.
3. Do 1,024 hosts and 32 pairs carry 1,000,000 ops/s through the loss of a target, a pair, a machine of hosts and the leader?
