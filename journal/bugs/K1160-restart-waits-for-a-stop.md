# K1160: A crashed node's restart waits for another service's stop, which can deadlock a pair

Found by a model tester on Debian 12. A target crashed just before the restart of its machine's host. With `min_copies = 2`, the host's stop waited for the
target, and the target's restart for the host's stop. A crashed host also stayed down while `libvirt-guests` stopped.

**Cause.** The units were ordered for the machine's shutdown. systemd runs a stop job before the start job of every unit that is ordered with it.

**Fix.** Nodes are ordered only with three target units, which have no process. Order is transitive only through units that have a job, and those have one
only at boot and shutdown.

**Tests.** `test_no_node_is_ordered_directly_with_a_service`, and in `tests/debian` the restarts and the order of a real shutdown.

**Cost.** One `systemctl stop` of several nodes no longer orders them. An operator's copy of the target's unit must be made again.
