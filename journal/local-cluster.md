# Addresses and runtime directories of local clusters

## Addresses

A node's address is stored in the view, so it must be free again at every restart, also while other
local clusters start.

| Option | Problem |
|---|---|
| Ports that the kernel picks | They are in the ephemeral range; any outgoing connection can take one while the node is down |
| A random block below that range, probed at format | A probe cannot see the ports of a stopped cluster or a killed node |
| A registry of blocks in a shared directory | Needs locking and expiry, across users |
| One address in 127.0.0.0/8 for each cluster, from its random id | Two clusters collide with a probability of 1 in 16 million |

The last is used. Ports are still probed, for programs that listen on all addresses.

## Runtime directories

Deleting them at `cluster down` leaks nothing, but a client that lost writes could then reconnect and
be served (I6), and monitors and targets would lose the markers that prove their disks current (I16).
Keeping everything costs 41 MiB of memory for 64 hosts.

`down` therefore removes a host's directory only if no recorded client still runs, and keeps the
markers: 108 KiB. Each root names its configuration file, and any later `up` or `down` removes the
roots whose file is gone or has another cluster id. A recreated DIR has a new id and so a new root.

## Interrupted format

`cluster.toml` appears only after every node is formatted. Until then it is `cluster.toml.pending`,
from which no node starts, so the next `up` can delete the partial state. Node directories without
either file are refused, never overwritten.
