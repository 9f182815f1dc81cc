# Bugs in the shard server

## A direct write larger than the quota's headroom never completes

- Symptom: without any fault, a write without credit hung while the target spun (about 10% of all
  seeds, such as `--faults none --seed 87` at ca2a806; also one 1 MiB write to a 32 MiB store).
- Cause: once the quota had grown for a waiter, `serve_waiters()` stopped counting the waiter and
  lowered the quota again, before the write had been retried.
- Fix: after a waiter is served, the quota is not lowered until the next periodic rebalance.
