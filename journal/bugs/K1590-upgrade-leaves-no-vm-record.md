# K1590: After the upgrade from 0.3.0, a second VM takes an idle VM's attachment (open)

- **Found by** a model tester, with libvirt 9.0 and a host of release 0.3.0. It is the remainder of [K1490](K1490-second-vm-takes-an-idle-attachment.md).
- **Symptom.** A copy of a domain kept the original's export name, and started after the host's upgrade. The original had saved `ab`, the disk then had `xbc`, and the original wrote on.
  With a host that already had the new release, the start was refused.
- **Cause.** Release 0.3.0 records no VM in the token file, and an idle QEMU does not reconnect. The new host therefore admits the first VM that connects. By the code, a tool such as `qemu-io` is admitted after any restart.
- **Fixed for starts by libvirt.** The hook refuses an export whose alias is another running domain's.
- **Open** for hot-plugs, and without libvirt. The new host has nothing that identifies the original, and a refusal of both would fail every VM at the upgrade.
- **Tests.** `test_copy_of_a_running_domain_cannot_use_its_alias`. `test_idle_vm_keeps_its_attachment_after_the_upgrade_of_its_host` is an expected failure.
