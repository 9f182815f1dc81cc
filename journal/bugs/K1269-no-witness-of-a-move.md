# K1269: A former target serves old data if no running node knows of its replacement

The remainder of [K924](K924-lost-move-with-a-blank-witness.md), recorded by a model reviewer. It is open, because every fix blocks ordinary power cuts.

**Symptom.** After a power cut, the monitors and the remaining target have drives from before a replacement. The replaced target runs, and the spare and each host that wrote since are off. The pair serves the data of that earlier time.

**Why it cannot be detected.** The expected failure builds the two executions. In one, all machines lose power, and the spare and one host stay off. In the other, the same happens, but the monitors and one target first run for a while,
and then get copies of their drives from that power cut. Every running node has the same bytes in both, and receives the same messages. The first must serve by itself, so the second does too.

| Option | Finding |
|---|---|
| After each power cut, wait for every spare and host | It covers absent witnesses but not blank ones. One dead host or spare would then need the operator after every power cut |
| The replaced target records its refusal | It helps only if that target ran after the replacement. A target is usually replaced because it does not |
| A quorum of the hosts records the move before any write | Compared in [the design](../lost-moves.md). The stopped hosts would stop all writes |

A witness that starts later stops the service and names the move, so the wrong answers end with the first one.

**Test.** `test_replaced_target_does_not_serve_with_old_drives_of_all_other_nodes` is the expected failure.
