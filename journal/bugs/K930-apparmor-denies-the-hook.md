# K930: On Debian 12, the hook's installation makes libvirt kill every VM

Found by a model tester, who followed the guide on Debian 12 with its default AppArmor. The restart of libvirtd ended every running domain, and none started.

**Cause.** The hook was a link into `/usr/libexec`. AppArmor checks the resolved path, so the hook's execution failed before its own guard could run,
and libvirt kills a domain whose `reconnect` hook fails. Any other failure before that guard, such as a broken Python, had the same effect.

**Fix.** The hook is a copy of `hook-launcher`, a shell script. It runs the Python program through `/usr/bin/python3`, which the profile leaves unconfined.
It reports a failure only for an operation that stops no running domain, and only for a domain that may have a fencevol disk.
A rule in `/etc/apparmor.d/local/` also worked, but that file belongs to the operator, and the rule covers no other failure.
Sparing a hook that the operator has removed failed: `postinst` cannot tell an upgrade from a reinstallation. A removal now also stops the copies of the target's unit.

**Tests.** `tests/package/test_hook_launcher.py`, and `tests/debian/test_hypervisor.py` on a real Debian machine.

**Cost.** One shell and one `cat` for each call of the hook.
