# K1710: A failover reorders the waiters of an application lock (open)

- **Found by** a model that compared the promises: `fencevol.h` promises grants in the order of arrival, and the manual excepts a failover.
- **Symptom.** Six waiters alternate between two hosts. After a failover of shard 0, they get the lock in another order. No two hold it at once, and none is lost.
- **Cause.** The queue is only in the master's memory. Each host repeats its requests in their order, but the new master queues the hosts as they reconnect.
- **Why it is open.** No host knows its position among the requests of others, so each fix needs a new wire version. These options were rejected by argument, and none was built:

| Option | Objection |
|---|---|
| The master answers a waiter with a sequence number, which its host repeats | A new message and a new field of `AdvisoryRequest`. It is the cheapest exact fix |
| Hosts send each request's waiting time | A new field too, and the network's delay reorders close requests |
| Replicate the queue | A new log record, and a commit for each request that waits |
| Encode a time in the request's id | The hosts have no common clock, and release 0.3.0 counts its ids |

- **Test.** An expected failure in `tests/known_bugs/test_lock_order.py`.
