# K1612: Leads of the testers that nobody has confirmed (open)

Model testers reported these. The runs were on a machine that lost 35 to 60% of its processor time. None has a script or a test.

| Lead | Evidence |
|---|---|
| Resyncs into stores that were at least 94% full ran at 1 to 4 MB/s beside overwrites | Four runs |
| A host's clean stop took over 75 s behind a backlog | One run |
| `RefusedStoreServer` may be destroyed during a read if `force` arrives | Only read |
| The plain source of a shared disk's migration on release 0.3.0 counts as live, even if its host has crashed | Only read |
| A libvirt hook that is killed after its `attach` leaves an owner or a successor | Only read |
| `NameClaims::try_other_pairs` counts lock waits toward its 10 s, so a claim can fail beside a healthy pair | Only read |
| Old drives of the monitors and an old forced store might verify a stopped host by an outdated fence record | Only read |
| A target of release 0.3.0 probably reports no scheduling delay, so its equally starved peer could be excluded | Only read |
| `accept_monitor_addresses` accepts the addresses of a file that was never validated | Only read |
| A second host process with the same name and another runtime directory outdates the running host's registry version | Only read |
| A deleted clone that `force` brings back may show its template's blocks, as in K1661 | Only read |
| A merge into a clone maps the clone's extents before it knows that the store has space, so it may take a full volume's last extents | Only read |
| `awaiting_hand_over` outlasts an `undrain`, so a paused host may still be fenced | Only read |
| Zeros of a plain write or an unaligned `NO_HOLE` in a trimmed block keep its mask bit, so a merge may free their space | Only read |
| Nova's `detach_volume` skips the swap mark for any locked instance, not only for `nova-manage` | Only read |
