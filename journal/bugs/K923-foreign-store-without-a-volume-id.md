# K923: An upgraded cluster took another volume's store of 0.2.0 as in sync

Found by a model tester.

**Symptom.** The store was overwritten in part. After a failover, `disk list` showed the other volume's disk.

**Cause.** An upgraded volume accepted every log without a volume id, and the positions matched.

**Fix.** Such a log is accepted only in the store that the view has registered for its target. The store id follows from the superblock's random number, which all releases have, so an old copy of the own store still passes.
The monitors register a store only once all of its logs are reported and none is foreign. Before, the first heartbeat of any store replaced the registration.

**Cost.** A copy from before the upgrade is refused once its target has got another store.

**Limit.** A target that has never run since the upgrade has no registration, and nothing that 0.2.0 has stored names its volume. Its first store is accepted, as that release would.

**Test.** `test_log_without_a_volume_id_is_accepted_only_in_the_registered_store`.
