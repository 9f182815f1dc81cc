# Where a disk's limits are enforced

## Problem

A hosting company sells a disk with a rate. The limit must follow the disk to any host, and a throttled disk must delay no recall and cause no fence.

## Options

Only the last one was built.

| Option | Assessment |
|---|---|
| A lower rate for the disk's flow in the write-back's scheduler | Cached reads and rewrites never reach it, so it cannot count requests. The backlog would be dirty data, which a recall, a migration and a crash all pay for |
| A wait inside the disk's operations | A started write holds a buffer and a permit. Lock releases and probes wait for started writes, and a host that answers none is fenced |
| **A wait before the request's header is consumed** | The request stays in the socket, as it does at the connection's other limits, and holds nothing |

A request is admitted unless the disk is in debt, and is then charged in full, so one of 32 MiB passes a limit of 1 MiB/s. The debt is kept in
requests and bytes, not as a time, so a raised limit shortens a wait that has begun. A disk without limits costs one virtual call and one test of a pointer.

The limits have their own revision in the header. The first version incremented the writer's, which takeovers compare to detect other clients.

The limits apply on each host. Only a shared disk is busy on several, and dividing its rate would need messages among them.
