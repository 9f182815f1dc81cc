# K1490: A second VM wrote through the alias of an idle one

- **Found by** a model tester, with libvirt.
- **Symptom.** A copy of a domain kept the original's export name. After a restart of the host it started, and overwrote saved data. The original later reconnected, and wrote on without an error.
- **Cause.** Only the one connection excluded a second client of a token, and QEMU reconnects only at its next request.
- **Fix.** The token file records the last VM process of each writable attachment. Another VM is refused while that process runs. The record is a mark that release 0.3.0 ignores, as for [K1451](K1451-interrupted-detach.md).
- **Rejected.** A refusal of foreign aliases in the hook. It misses hot-plugs, and two command lines without libvirt.
- **Cost.** One write of the token file at a VM's first open of each attachment. To pass a disk from a running VM to another, detach and attach it.
- **Not covered.** VMs behind a proxy or block server (K1215), and, until [K1590](K1590-upgrade-leaves-no-vm-record.md), tools such as `qemu-io` and a VM that has not connected since the upgrade from 0.3.0.
- **Test.** `test_idle_vm_keeps_its_attachment_after_a_restart_of_its_host`. In one manual run, a VM and a reader continued through a clean and a killed restart into release 0.3.0 and back.
