# K950: After a crash or restart of libvirtd, a restore is refused, or guests stay paused

- **Found by** a model tester.
- **Symptom.** A crash of the destination's libvirtd left a successor without a VM, to which the source's later save handed the disk. A restart of
  libvirtd could leave no `resume-guests` process.
- **Cause.** Every detach of the owner handed over. The new instance of `resume-guests` exited because the old one had the lock, and the old one then
  ended with its daemon.
- **Fix.** `detach --saved` makes a successor stale, and records the restore point. The newest instance of `resume-guests` takes over: it writes its
  id into the lock file, and older ones end. Letting the old one reconnect was rejected, because that restarts a stopped daemon through its socket.
- **Test.** `test_leaked_successor_does_not_prevent_a_restore`, `test_instance_of_a_new_daemon_outlasts_that_of_the_old_one`.
- **Cost.** Each start of a domain replaces the instance. The leaked successor still refuses a migration to a third hypervisor, with a message that
  names the `detach` to run.
