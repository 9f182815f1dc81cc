# K1612: Leads of the testers that nobody has confirmed (open)

Model testers reported these. The runs were on a machine that lost 35 to 60% of its processor time. None has a script or a test.

| Lead | Evidence |
|---|---|
| Resyncs into stores that were at least 94% full ran at 1 to 4 MB/s beside overwrites | Four runs |
| A host's clean stop took over 75 s behind a backlog | One run |
| `RefusedStoreServer` may be destroyed during a read if `force` arrives | Only read |
| A host of release 0.3.0 ignores the check of `attach --read-only --after`, so it would accept a restore after a write | Only read |
| The plain source of a shared disk's migration on release 0.3.0 counts as live, even if its host has crashed | Only read |
| A libvirt hook that is killed after its `attach` leaves an owner or a successor | Only read |
| `NameClaims::try_other_pairs` counts lock waits toward its 10 s, so a claim can fail beside a healthy pair | Only read |
| Old drives of the monitors and an old forced store might verify a stopped host by an outdated fence record | Only read |
| A target of release 0.3.0 probably reports no scheduling delay, so its equally starved peer could be excluded | Only read |
| `accept_monitor_addresses` accepts the addresses of a file that was never validated | Only read |
| A destination on release 0.3.0 admits a second successor of a shared disk, which the source's `detach --migrated` could then reach | Only read |
| A second host process with the same name and another runtime directory outdates the running host's registry version | Only read |
