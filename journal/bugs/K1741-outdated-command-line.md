# K1741: After an upgrade, an outdated command line excludes the running VM (open)

- **Found by** a model tester of the fix of [K1590](K1590-upgrade-leaves-no-vm-record.md), which caused it.
- **Symptom.** Under release 0.3.0, one VM unplugged a disk and another hot-plugged the same export. After the host's upgrade the second VM was refused, in 2 of 2 runs.
- **Cause.** The host finds the VM of an attachment without a record by its command line, which an unplug does not change.
- **Option,** not built. Admitting processes that are older than the host would admit a second VM again.
- **Why K1590's fix stays.** That bug overwrote saved data. This one is a safe refusal, and needs a token that two VMs have used.
- **Test.** The expected failure `test_vm_keeps_an_attachment_that_another_has_unplugged_before_the_upgrade`.
