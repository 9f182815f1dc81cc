# Rotation of the cluster key

A new key needed a stop of all nodes, although it is the only way to lock out a removed machine.

| Option | Result |
|---|---|
| The monitors distribute the new key in the view | Rejected. It would travel under the key that is being replaced, to every holder of that key, and be stored on the monitors' disks |
| Nodes read the file again on a signal | Rejected. Connections under the old key would stay open, so each would have to be tracked and closed. A restart does that already, without an outage |
| The connector tries one key after the other | Rejected. It saves one of three restarts, but a failed handshake is a failed connection, which can exclude a target |
| Two keys in the file, and the identity of the pre-shared key names one | Chosen |

OpenSSL asks for one key for each identity, so the acceptor cannot try both. Naming the key in every handshake would make a node of
0.2.0 report a wrong key instead of an incompatible release. Only a connector with two keys therefore names one. That suffices: a node with one key
meets only `old, new` while it has the old key, and `new, old` while it has the new one, so its key is always the acceptor's first.

The cost is three rolling restarts. Nothing shows which keys a running node has; a skipped node is noticed only when it fails to connect.
