# K1163: A hypervisor's poweroff leaves ended VMs attached

- **Found by** a model tester.
- **Symptom.** Guests that ignored the power button were ended by systemd. Most kept their attachments, which the stopped host then reserved, so they
  could not start elsewhere.
- **Cause.** Only the hook's `release` detached, and libvirtd stopped before it had handled each exit.
- **Fix.** `fencevol-libvirt-release.service` stops between libvirtd and the host, and detaches the tokens of each domain whose UUID no process has as
  its `-uuid`.
- **Test.** `test_shutdown_releases_only_the_domains_whose_qemu_has_ended`, and under systemd
  `test_shutdown_detaches_a_domain_that_libvirt_has_not_released`.
- **Cost.** If the cluster is unreachable, the shutdown takes up to 90 s longer.
