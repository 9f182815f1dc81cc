# A fence that lasts

`fence_fencevol` ran `host fence`, after which a host rejoins within milliseconds. That stops its old
clients, but Pacemaker assumes that a fenced node starts nothing new. When two nodes fenced each
other, both fences succeeded, and both nodes wrote.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the hold stored? | A fifth `HostState`: a host is `fencing` and held at once, and every reader of `fenced` would change. A list of names in the view: it would travel in each update | `HostEntry::is_held`. A host that has never joined gets an entry |
| How does one of two mutual fences fail? | A `delay` only makes the race unlikely. With a hold alone, both hosts end up held | The request names the requester, and the leader refuses a held one. `operator_revision` already orders the requests |
| Which host is the requester? | The unit's default name `host-HOSTNAME` can be overridden | The host whose address the agent can bind. If that is ambiguous, `monitor` fails, so the operator learns of it before a fence is needed |
| What is `reboot`? | `off` and then `on`, which is the original fault | `off` |
| Who runs `on`? | The fenced node (`on_target`), which could then undo its own fence | Another node. A held requester is refused |

A hold of a stopped host also revokes its suspended clients. Otherwise a member of a cluster file system
could resume after its peers had replayed its journal, because no new open of the disk marks it stale.

## Under Pacemaker 2.1.5 and Corosync 3.1.7

`tests/package/test_pacemaker.py` runs the manual's `pcs stonith create` on two sets of namespaces, and
cuts only Corosync's link. One fence succeeds. The other node tries ten times and gives up.

Wrong guess: that Pacemaker unfences the node when the partition ends. The two halves merge, and no `on`
is scheduled. The host stays held, which is safe, until its Pacemaker restarts. The manual says so.

The level with a power fence is not tested.
