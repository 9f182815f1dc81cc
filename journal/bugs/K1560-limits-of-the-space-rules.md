# K1560: Two limits of the rules for space (open)

Found by the model that wrote [those rules](../returning-space.md), from the code. Neither was run, and neither has a test.

- Each host measures the free space by itself, without metadata and cached writes. Over eight hosts that copy into one nearly full store can take the clients' reserve.
- Release 0.3.0 wrote no trim masks, so the zeros that its trims have stored stay until the next trim.
