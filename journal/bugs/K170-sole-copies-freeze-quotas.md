# K170: Writes of new blocks wait while each target is the only copy of a different shard

Known from the design, and listed by a review, a model.

**How it shows.** The source of a resync dies when its peer has caught up with some shards. A write of 8 MiB to one of those waits, although the store is nearly empty.

**Cause.** A quota grows only with the agreement of a target that is in sync for every shard ([space-limits.md](../space-limits.md)).

**First attempt.** The headroom of a quota is all that such a shard can use: 1/16 of the unassigned space, but at most 64 MiB. Without that limit (commit 1521d18) a write of the test
succeeded in a store of 2 GiB. But under 48 writers and a resync at 16 MB/s, the disk of a dead host then opened after 6 to 31 s, against 1.5 to 2.0 s with the limit, in eight
and nine runs. The mechanism was not traced. That is K57 again, with a likelier trigger, so the limit is back.

**State.** Open. The surviving target does not know how far the other shard has grown. If that fills the other store, any raise makes two sole copies that no store can hold together,
and the pair stays degraded until data is deleted. If it is nearly empty, a raise is harmless. The survivor cannot tell the two apart, so it waits. A ledger of the quotas on the monitors
would tell it, and puts their disks before each grant of credit. That was not built.

**Second attempt.** Each sole copy raised its quota within what its own store had left. The expected failure then passed. But in `SpaceCredit.SoleCopiesOnBothTargetsDoNotOutgrowOneStore` the two
copies outgrew one store, and the resync failed with "the store is full" after the link had returned. That trades a wait for a lasting loss of redundancy, so it was not kept.

**Test.** `test_new_blocks_are_written_while_each_target_has_a_sole_copy` is an expected failure.
