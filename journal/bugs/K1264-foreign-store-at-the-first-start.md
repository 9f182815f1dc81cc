# K1264: A target's first start after an upgrade accepts another volume's store

The remainder of [K923](K923-foreign-store-without-a-volume-id.md), recorded by a model reviewer. It is open.

**Symptom.** A target has never run since the upgrade from release 0.2.0 or earlier, and starts with a store of another volume that has the same `cluster_id`. The pair becomes `redundant` with it.

**Cause.** Those releases stored no random value that two stores of one volume share. Their epochs count from 1, so the positions of two volumes can match.

**Attempt.** A build refused every log without a volume id in a store that is not registered, once the view has a volume id. The expected failure still failed, and an upgrade with the right stores still succeeded, for one reason:
after a stop of the whole cluster, both stores are registered before the first view with a volume id. The rule could only catch a target that misses the whole upgrade. It would then refuse that target's own store too, which has the same evidence. It was dropped.

| Option | Finding |
|---|---|
| Copy every unregistered store in full | Rejected by reasoning. Each upgrade would have one copy for a whole resync. It overwrites the other volume's store, and at a cold start nothing says which store is the source |
| Compare the two stores' digests before the first service | Rejected by reasoning. They are comparable only at one position, and after both have converted every checksum, so each upgrade would be down for a read of all data. A mismatch would not say which store is foreign |

The case ends for good at each target's first start, and the releases before had it at every start.

**Test.** `test_first_start_after_an_upgrade_refuses_the_store_of_another_volume` is the expected failure.
