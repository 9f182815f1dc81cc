# K1663: With a destination of 0.3.0, a failed migration's successor got a shared disk

- **Found by** a model tester, with the real release 0.3.0. It is the remainder of [K1491](K1491-two-successors-of-a-shared-source.md).
- **Symptom.** A migration to B failed, and a second one to C, which ran 0.3.0, completed. After the source's `detach --migrated`, B could write.
- **Cause.** C admits a second successor, and its first write or handover erases its own entry. The source then took B's entry for the newest. A source of 0.3.0 hands over to all.
- **Fix.** A successor of a shared disk becomes stale when its host sees a later entry of the same source. C's attach announces that entry. Hosts of this release never make one.
- **Remainder.** [K1730](K1730-failed-destination-on-an-old-host.md).
- **Test.** `test_second_successor_on_an_old_host_makes_the_first_stale`, in `make upgrade-test`. Five of its six cases failed before.
