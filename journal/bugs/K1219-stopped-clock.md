# K1219: A host whose clock has stopped serves outdated cached reads (open)

- **Found by** a model, in the [fault model](../fault-model.md). It had never been reproduced.
- **Symptom.** A host was paused with a stopped `CLOCK_BOOTTIME`, fenced, and resumed behind a cut. It served a cached block that another host had overwritten.
- **Cause.** Its lease had not ended on its own clock. The window is the rest of that lease, or until the first message from a monitor. Writes are safe, because the targets check the epoch.
- **Test.** An expected failure in `tests/known_bugs/test_stopped_clock.py`.

A suspension that stops every local clock leaves the machine in the state that it would have without one. Only a message that was requested after a read began can show that the read is current.

**Attempt.** A build made each read request a heartbeat, and wait until a majority of the monitors had confirmed the host's view. One client read a cached block of 4 KiB 3,000 times in turn, over loopback, on 4 of 8 cores with a load of 31. The builds alternated.

| Build | p50, µs | Monitors' processor time for each read, µs | A read while two monitors pause for 300 ms, ms |
|---|---|---|---|
| The lease alone, as now | 18, 16, 19 | 0 | 1.3, 0.1, 0.1 |
| Confirmed reads, polled every 20 µs | 271, 366, 321 | 83 to 110 | 309, 306, 302 |

It was dropped: cached reads were 15 to 23 times slower, and depended on the monitors, which all hosts share. It also passed the test in only one of two runs. The probable cause is that a heartbeat is identified by its send time, on the stopped clock,
so an earlier one can count. Sequence numbers would correct that, but not the cost.

The options were compared by reasoning:

| Option | Finding |
|---|---|
| Also end the lease on `CLOCK_REALTIME` or the TSC | They stop with the other clock. NTP or a guest agent corrects the first only after the host has run |
| Read the hypervisor's clock, through the RTC or `ptp_kvm` | A privileged device and an exit from the guest for each read, and only on some hypervisors |
| Confirm each batch of cached reads with a round trip | Correct, but a cached read then costs as much as an uncached one, and the requirements ask for that cache |
| Do that only in virtual machines, or refuse them | Most never stop their clock, and a guest cannot tell whether its own will |
