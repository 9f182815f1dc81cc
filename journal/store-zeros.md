# No stored sector is zero, and a secret checksum key

**Problem.** A disk that returns zeros for the end of a log looked like a torn write, because unused space held zeros (K77, K450). Three rules told
which zeros no torn write leaves, and a fourth let an unproven peer justify the cut. They covered an idle log, but not a busy one.

**Rule.** The log uses only segments without a sector of zeros, and writes none. A torn write then leaves none, and zeros are a read error.

## The encoding

| Option | Result |
|---|---|
| XOR every block with a pattern | Not built. It touches every byte, and a converted store needs a mark for each block or segment |
| Store a pattern for each sector of zeros | The first idea, and wrong: a backup of a store on one of its own disks contains the pattern, and would read as zeros |
| Make that pattern depend on the location | Also wrong: of N copied blocks, about one lands at its own location |
| **Exchange zeros and the pattern** | Chosen. It is a bijection, and compares 8 bytes of most sectors. Stored zeros are ambiguous only in data blocks, whose checksum decides. Old stores need no rewrite |

## Which segments are filled

| Option | Result |
|---|---|
| Fill the store in `format` | Not built: 17 minutes for each TB at 1 GB/s, and no help for old or grown stores |
| Record the filled segments in the superblock or the checkpoints | Not built. It saves the reads below, and is the next step if they matter |
| **Read each segment before the log first uses it, and fill it if it has zeros** | Chosen. It has no persistent state, so conversion, growth and a crash need no code. It costs one read of each segment that the log uses after a restart |

A start in a full store used to write its first batch without a marker that names its segment, so zeros there could hide it. That batch now waits for a marker and a checkpoint.

## What it costs in time

Three runs each, on an overloaded machine. The first four rows are CPU time for each 4 KiB block of a cached 1 MiB buffer.

| Operation | Result |
|---|---|
| Encode random data | 9 to 11 ns |
| Decode random data | 11 to 14 ns |
| Encode zeros, and restore the buffer | 343 to 377 ns |
| The block's XXH3, for comparison | 157 to 169 ns |
| `cluster up` with two stores of 8 GiB | 0.9, 2.6 and 2.3 s, alternating with 0.7, 1.4 and 2.4 s for 0.2.0 |

A comparison of the targets' CPU time for each write timed out for both versions, and gave no figure. The bandwidth that the filling takes was not measured.

## What it costs in availability

One bad block before a torn batch (K209), and lasting zeros at the end of one log, used to be dropped if the peer's log reached every known position.
That peer can be an old copy with some of the hidden records. After a reboot of both targets these cases now wait for the operator.

A torn log of format 3 has real zeros, so it opens only with exact positions, a serving peer or `force`. Keeping the old rules for one start would have kept all their code.

## A bad marker, and zeros in the segment that it named

This case was still dropped as torn, with every saved write of that segment. Unused segments look the same, and one bad marker must not stop a start (K146).
The cause: a batch at the cursor has two witnesses there, its header and its own marker, but a batch in a new segment had only one.

| Option | Result |
|---|---|
| Wait if any unowned segment has zeros in both headers | Reopens K146 for every store that has not been filled once |
| Each batch names the next segment in advance | Not built: a group would hold a spare segment, also in a full store |
| **Write the naming marker twice** | Chosen: 4 KiB for each segment. The rule is now uniform, and the special case for zeros at the cursor is gone |

The copy takes the block after the marker, which the previous write had used for a parity. A batch whose marker would be the last block of a segment gets a block of padding.
Test: `EndMarkerTest.BadMarkerAndZerosInTheSegmentThatItNamesDoNotCutTheLog`, which failed before.

## The checksum key

The key was `cluster_id`, which metrics show. A test finds two blocks with one checksum within seconds.

| Option | Result |
|---|---|
| A key for each store | Replicas could no longer compare their digests |
| Derive it from the TLS key | That key can be rotated or absent |
| Wait for the view's key before the store opens | A cold start, and so every upgrade, commits no view before the stores are open |
| **Change the key of an open store** | Chosen. The first open store proposes the view's key. The superblock has the current key, and the checkpoints have the earlier ones. The existing converter does the rest |
