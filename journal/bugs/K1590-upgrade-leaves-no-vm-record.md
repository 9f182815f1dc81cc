# K1590: A second client takes an idle VM's attachment (partly fixed)

- **Found by** a model tester, with libvirt 9.0 and a host of release 0.3.0. It is the remainder of [K1490](K1490-second-vm-takes-an-idle-attachment.md).
- **Symptom.** A copy of a domain kept the original's export name, and started after the host's upgrade. The original had saved `ab`, the disk then had `xbc`, and the original wrote on.
  With a host that already had the new release, the start was refused.
- **Cause.** Release 0.3.0 records no VM in the token file, and an idle QEMU does not reconnect. The new host therefore admits the first VM that connects. By the code, a tool such as `qemu-io` is admitted after any restart.
- **Fixed for starts by libvirt.** The hook refuses an export whose alias is another running domain's.
- **Fixed for tools.** The recorded VM now excludes every other process, and a `qemu-storage-daemon` is recorded too. Its `DISC` ends the record, so a tool can still use the token after an unplug.
- **Fixed for the upgrade.** The belief that nothing identifies the original was wrong: its command line has the export name. A starting host looks in `/proc` for the VM of each attachment that has no running one on record.
  A name counts only beside this host's exact socket path, and an alias only in a process that is younger than the token. If several VMs name one attachment, the first that connects keeps it, so the guess fails no VM that names it.
- **Wrong guess.** A token is unique, so the first version ignored its socket path. That refused the proxy of a relayed VM, which `test_migration_from_socat_continues_across_reconnects` showed.
- **Cost.** One more write of the token file at a VM's `DISC`. One scan of `/proc` at a start with such attachments, which waits at most 2 s for blocked command lines.
  A VM that unplugs a disk while it is disconnected keeps the attachment until a detach.
- **Open** for an original that hot-plugged the disk or used another path of the socket under release 0.3.0, and for clients that the host does not know as a VM. These options were rejected by argument:

| Option | Objection |
|---|---|
| Give a hot-plugged disk to the VM that names another disk of its token | It fails a running client that shares the token |
| Refuse each VM that is younger than the host | A hot-plug comes from an older one, and a VM's restart with its token is valid |
| Record any process | A supervisor that has used the token would exclude its own tools after a restart |

- **Tests.** `test_copy_of_a_running_domain_cannot_use_its_alias` and `tests/cluster/test_idle_vms.py`. `test_idle_vm_keeps_a_hot_plugged_attachment_after_the_upgrade_of_its_host` is an expected failure.
