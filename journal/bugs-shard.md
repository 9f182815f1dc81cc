# Bugs in the shard server

## A direct write larger than the quota's headroom never completes

- Symptom: without any fault, a write without credit hung while the target spun (about 10% of all
  seeds, such as `--faults none --seed 87` at ca2a806; also one 1 MiB write to a 32 MiB store).
- Cause: once the quota had grown for a waiter, `serve_waiters()` stopped counting the waiter and
  lowered the quota again, before the write had been retried.
- Fix: after a waiter is served, the quota is not lowered until the next periodic rebalance.

## Healthy hosts fenced while they resent a backlog

`fencevol-bench scenario primary-ahead` with 64 hosts and a 1 GiB backlog: 3.7 s after the failover,
three running hosts were fenced for "no progress on what shard 2 waits for", and their clients got
`EIO`. A host shows progress in its pings, which share the connection with its writes. The new primary
was working through a gigabyte of resends from all hosts in turn, so a ping could wait longer than
`fence_timeout`. (This is inferred from the logs and the code; the queues were not observed.) A host's
last ping now remains valid for as long as its other messages keep arriving. A stuck host still says
so in its next ping.
