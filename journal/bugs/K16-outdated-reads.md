# K16: A takeover ignored some outdated reads

- **Found by** reasoning in earlier reviews; the clients tester, a model, showed all three variants.
- **Symptom.** Two library clients lost an update on a single-writer disk: at offset 0, after a read of a qcow2 magic, and across `disk set`.
- **Cause.** Two exemptions that QEMU's migration needs applied to every program. A change of the policy erased the header's grants, and reads under the shared policy
  were not recorded. The entries' CRC-64 is also the same for all pages that embed their own CRC-64.
- **Fix.** The exemptions apply only to a process with `-incoming`, and to `qemu-storage-daemon`. A change of the policy keeps the last grant, and the first write under the shared
  policy after a change is a grant (see K15). A client records its reads under both policies until it writes; under the shared one its barrier needs no commit. Entries use the
  keyed checksum, with a random key that is stored in the set.
- **Not changed.** Data that is both read and overwritten under the shared policy may go unnoticed after a later change to single-writer. Refusing all such readers would fail idle VMs at every conversion.
- **Cost.** Another program that receives a migration is refused if the source changes the first sector meanwhile. The first 17 reads of a shared disk's client take the slow path.
  The registry has version 3; a suspended client of version 2 keeps its CRC-64.
- **Tests.** `test_outdated_read_refuses_the_takeover` and `test_read_under_the_shared_policy_counts_after_a_change` in `tests/cluster/test_client_state.py`;
  `ReadSetTest.DistinguishesBlocksThatEndInTheirOwnCrc64`; `ClientRegistryTest.ReadsFormatVersion2`.
