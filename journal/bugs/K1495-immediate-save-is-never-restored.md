# K1495: A save directly after a start or restore is never restored (open)

- **Found by** a model tester, with `virsh "create vm.xml; save vm-1 image"`.
- **Symptom.** The save ends the VM. The restore is refused, because the image has no token, or the previous run's. On a starved machine, 5 of 14 saves did so; none of 15 from a separate `virsh`, and none of 8 that waited for the token.
- **Cause.** The hook's `store_tokens` runs in the background after `started`, because a hook cannot call libvirt. The save's job can come first.
- **Fix.** None was attempted. For a restore or a migration, the hook could put the new run into the XML that it already rewrites. An ordinary start has no such hook.
- **Test.** None, because the order of the two jobs is a race inside libvirtd.
