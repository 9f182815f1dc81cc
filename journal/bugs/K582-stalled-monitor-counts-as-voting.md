# K582: A monitor with a stalled disk counts as voting

Found by the operator tester, a model.

**How it showed.** `status`, `wait` and the alerts showed nothing. The planned reboot of another monitor's machine then stopped all writes.

**Cause.** Such a monitor keeps sending its last durable status, and `describe_monitor()` looked only at that.

**Fix.** The status says when a write has made no progress for 5 s. The monitor is then `waiting`, and `FencevolNoQuorum` also fires if most monitors do not vote. Consensus does not use the field. The first attempt covered only writes of the view; the tester's variant with a drained target still failed, because there the write of the floors stalls.

**Cost and limits.** One more field between the monitors. A stall shows only once the monitor has something to write.

**Test.** `test_monitors_with_stalled_disks_do_not_count_as_voting` and `test_stalled_writes_of_floors_are_reported` in `tests/faults/test_reported_faults.py`.
