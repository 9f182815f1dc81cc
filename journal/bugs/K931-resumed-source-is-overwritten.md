# K931: The destination overwrites the saved writes of a source that libvirt has resumed

- **Found by** a model tester.
- **Symptom.** The reply to the last step of `virsh migrate --p2p` was lost, so libvirt resumed the source beside the running destination. The
  destination's first write took the disk, and overwrote saved data from outdated memory.
- **Cause.** Any first write of a successor was a handover, whatever the owner had written since. libvirt calls no hook between the last page of
  memory and `cont`.
- **Fix.** Only `handover` and the owner's `detach --migrated` hand over, and a successor's write waits for that ([ownership](../ownership.md)). The
  hook passes libvirt's reason at `release`.
- **Test.** `test_write_of_a_successor_waits_for_the_end_of_its_source`, `test_destination_writes_nothing_until_its_source_is_released`, and the
  variant `WRITE_HANDS_OVER` of `models/attachments.pml`.
- **Cost.** The first write after a migration waits for the source's end. If the source dies in that time, the VM must be restarted.
