# K170: Writes of new blocks wait while each target is the only copy of a different shard

Known from the design, and listed by a review, a model.

**How it shows.** The source of a resync dies when its peer has caught up with some shards. A write of 8 MiB to one of those waits, although the store is nearly empty.

**Cause.** A quota grows only with the agreement of a target that is in sync for every shard ([space-limits.md](space-limits.md)).

**State.** Open. The surviving target does not know how far the other shard has grown. If that fills the other store, any raise makes two sole copies that no store can hold together,
and the pair stays degraded until data is deleted. If it is nearly empty, a raise is harmless. The survivor cannot tell the two apart, so it waits. A ledger of the quotas on the monitors
would tell it, and puts their disks before each grant of credit. That was not built.

**Test.** `test_new_blocks_are_written_while_each_target_has_a_sole_copy`, an expected failure.
