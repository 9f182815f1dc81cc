# K1731, K1732: Small false reports, and delays (open)

Model testers saw these on a loaded machine. None has a test.

| Observation | Evidence or cause |
|---|---|
| For one offer interval after a spare creates its store, `status` says `unusable: its store holds 0 B` | Three times. `SpareStore::inspect_store` reads the size before the file is created |
| `status` says that a host has no lease, directly after `wait` has returned | Three times, after `force` of monitors or a rolling restart. Not examined |
| `config apply --timeout 8s` without a quorum took 16 s with two pairs | Once. Pair 0, and then the others, each get the whole timeout |
| `fencevol lock` exits with 1, not 75, if its host is down or stops during the wait | Not examined |
| After `detach`, a connected library handle kept its lock for over 30 s, and `check_locks` succeeded | Not examined |
| The first burst of 4,096 pipelined atomic operations on an unmapped extent took 1.2 to 7.8 s, and later ones 0.03 to 0.14 s | Probably each takes the map block's exclusive pin in `try_map_extent` |

Two other reports were corrected: `force` now limits its stale clients to the pair, and `upgrade finalize` no longer suggests that it has refused release 0.3.0.
