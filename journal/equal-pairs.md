# Scaling on equal pairs

[Two series](scale-out.md) reached 0.38 and 0.42 of linear on 16 pairs. Their links carried 50 to 419 MB/s, so they could not
tell the product's scaling from the machines' differences.

## Questions for separate machines

1. Does a cap on each target's link make pairs equal, and how close does one pair come to that cap? Smallest cluster: two
   single pairs, with two machines of hosts each.
2. With equal pairs, what do 2, 4, 8 and 16 pairs carry, as placed by `disk create` and after `pair balance`? I expect 0.6 of
   linear at 16 before the balance, because the shared disk adds half a pair's share to pair 0, and 0.9 after it. Smallest
   cluster: 16 pairs, whose parts also run the smaller sizes.
3. Without the cap, does the same traffic over plain TCP (`measure_network.py`) bend as fencevol does? The same cluster.
4. Do 1,024 hosts and 32 pairs carry 1,000,000 ops/s through the four faults, and does plain TCP carry that rate there?
   Smallest cluster: a machine for each target and for each 16 hosts.
