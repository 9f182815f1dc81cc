# Hot blocks

**Problem.** 64 hosts write to the same 16 blocks. With plain callbacks every operation moves a lock,
which costs a callback and a commit.

Unless noted otherwise, the figures are from an otherwise idle 32-core virtual machine, with one run
of about 1 s for each cell. Repeated cells differ by up to 15%. Rates are in thousand operations per
second, and 64 clients run whatever the number of hosts. `docs/performance-contention.md` defines the
patterns and has the current figures.

## The curves of each remedy

From `bench/hot_blocks_matrix.py` on a **busy** machine (load average 50 to 65), so the rates are a
half to a third of the idle machine's and the p99 is mostly noise. Each cell is rate / p99 in ms /
slowest host's share / callbacks per operation. The hold is 1 ms. One host has no conflict, and was
run once.

| pattern | remedy | 1 host | 2 hosts | 8 hosts | 64 hosts |
|---|---|---|---|---|---|
| saved-16 | callbacks |  | 11.3 / 21.6 / 0.97 / 0.336 | 7.9 / 26.3 / 0.96 / 0.705 | 4.9 / 63.2 / 0.66 / 0.962 |
| saved-16 | hold |  | 12.4 / 23.9 / 0.99 / 0.322 | 2.6 / 411.0 / 0.95 / 0.709 | 3.7 / 72.4 / 0.72 / 0.962 |
| saved-16 | direct | 19.8 / 10.1 / 1.00 / 0.000 | 16.7 / 16.6 / 0.98 / 0.000 | 15.9 / 15.6 / 0.95 / 0.000 | 10.3 / 22.8 / 0.95 / 0.000 |
| saved-16 | both |  | 0.1 / 989.9 / 0.85 / 0.232 | 22.5 / 10.1 / 0.98 / 0.000 | 25.2 / 10.0 / 0.92 / 0.000 |
| saved-1 | callbacks |  | 10.0 / 18.2 / 1.00 / 0.031 | 2.0 / 335.5 / 0.99 / 0.124 | 0.3 / 235.9 / 0.83 / 0.987 |
| saved-1 | hold |  | 9.2 / 18.7 / 1.00 / 0.030 | 2.1 / 79.7 / 0.96 / 0.117 | 0.4 / 266.3 / 0.85 / 0.981 |
| saved-1 | direct | 22.8 / 10.4 / 1.00 / 0.000 | 15.2 / 41.7 / 0.98 / 0.000 | 24.5 / 8.7 / 0.96 / 0.000 | 16.9 / 10.2 / 0.94 / 0.000 |
| saved-1 | both |  | 39.4 / 10.0 / 1.00 / 0.000 | 27.2 / 10.6 / 0.98 / 0.000 | 15.0 / 11.7 / 0.94 / 0.000 |
| unflushed-16 | callbacks |  | 68.5 / 39.1 / 1.00 / 0.058 | 52.3 / 27.9 / 0.98 / 0.140 | 5.2 / 180.4 / 0.88 / 0.666 |
| unflushed-16 | hold |  | 90.3 / 18.7 / 0.93 / 0.033 | 34.8 / 46.9 / 0.96 / 0.127 | 5.0 / 183.5 / 0.85 / 0.621 |
| unflushed-16 | direct | 372.6 / 3.6 / 1.00 / 0.000 | 168.1 / 8.8 / 0.97 / 0.000 | 154.3 / 11.7 / 0.98 / 0.000 | 94.8 / 11.8 / 0.96 / 0.000 |
| unflushed-16 | both |  | 143.7 / 10.5 / 0.95 / 0.000 | 163.0 / 9.5 / 0.96 / 0.000 | 109.0 / 11.7 / 0.96 / 0.000 |
| reads-16 | callbacks |  | 55.2 / 17.2 / 0.97 / 0.073 | 35.4 / 48.5 / 0.93 / 0.272 | 6.9 / 166.7 / 0.72 / 0.778 |
| reads-16 | hold |  | 52.8 / 17.2 / 0.94 / 0.059 | 32.2 / 65.8 / 0.88 / 0.262 | 16.6 / 24.2 / 0.83 / 0.741 |
| reads-16 | direct | 69.8 / 13.8 / 1.00 / 0.000 | 80.7 / 15.5 / 0.99 / 0.000 | 69.9 / 28.6 / 0.90 / 0.000 | 44.4 / 22.5 / 0.86 / 0.000 |
| reads-16 | both |  | 108.7 / 12.8 / 0.94 / 0.000 | 90.6 / 13.2 / 0.92 / 0.000 | 70.9 / 9.4 / 0.91 / 0.000 |
| sectors | callbacks |  | 0.4 / 53.5 / 1.00 / 0.977 | 0.5 / 37.5 / 0.98 / 0.952 |  |
| sectors | hold |  | 2.2 / 12.4 / 1.00 / 0.241 | 0.4 / 61.1 / 0.98 / 0.962 |  |
| sectors | direct | 2.2 / 18.2 / 1.00 / 0.000 | 2.9 / 9.1 / 0.97 / 0.000 | 5.6 / 6.3 / 0.94 / 0.000 |  |
| sectors | both |  | 6.5 / 7.1 / 0.96 / 0.000 | 4.5 / 9.1 / 0.95 / 0.000 |  |
| blocks | callbacks |  | 22.0 / 11.7 / 0.99 / 0.002 | 24.9 / 9.4 / 0.97 / 0.003 | 15.6 / 11.5 / 0.89 / 0.006 |
| blocks | hold |  | 16.2 / 11.6 / 0.94 / 0.003 | 20.1 / 11.5 / 0.93 / 0.004 | 12.3 / 23.9 / 0.93 / 0.007 |
| blocks | direct | 11.4 / 23.6 / 1.00 / 0.000 | 20.2 / 11.5 / 0.97 / 0.002 | 47.3 / 5.2 / 0.93 / 0.001 | 22.8 / 9.4 / 0.94 / 0.003 |
| blocks | both |  | 17.2 / 14.4 / 0.96 / 0.003 | 20.8 / 10.2 / 0.92 / 0.004 | 13.4 / 16.4 / 0.95 / 0.007 |
| moving | callbacks |  | 17.1 / 13.4 / 0.99 / 0.346 | 6.0 / 35.1 / 0.95 / 0.726 | 4.5 / 56.1 / 0.76 / 0.960 |
| moving | hold |  | 13.3 / 15.7 / 0.99 / 0.312 | 6.1 / 29.0 / 0.96 / 0.699 | 2.5 / 141.6 / 0.72 / 1.017 |
| moving | direct | 22.8 / 10.2 / 1.00 / 0.000 | 15.7 / 15.7 / 0.92 / 0.012 | 14.2 / 13.9 / 0.93 / 0.010 | 19.2 / 12.3 / 0.95 / 0.006 |
| moving | both |  | 7.5 / 125.8 / 0.98 / 0.021 | 22.0 / 11.4 / 0.94 / 0.006 | 14.4 / 13.7 / 0.94 / 0.006 |
| saved-16-per-host | direct | 0.7 / 6.7 / 1.00 / 0.000 | 0.8 / 11.9 / 0.99 / 0.012 | 3.6 / 9.4 / 0.95 / 0.000 | 11.1 / 24.5 / 0.96 / 0.000 |
| unflushed-16-per-host | direct | 181.2 / 0.2 / 1.00 / 0.000 | 12.7 / 6.2 / 0.98 / 0.000 | 36.6 / 8.0 / 0.95 / 0.000 | 58.0 / 27.4 / 0.96 / 0.000 |
| unflushed-1 | direct | 350.7 / 5.1 / 1.00 / 0.000 | 133.6 / 12.1 / 0.98 / 0.000 | 143.9 / 26.3 / 0.97 / 0.000 | 74.0 / 26.6 / 0.95 / 0.000 |
| reads-1 | direct | 78.3 / 10.2 / 1.00 / 0.000 | 86.3 / 23.3 / 1.00 / 0.000 | 73.3 / 10.4 / 0.91 / 0.000 | 56.4 / 16.9 / 0.90 / 0.000 |
| quiet | direct | 179.5 / 0.2 / 1.00 / 0.000 | 201.6 / 0.1 / 0.00 / 0.000 | 112.2 / 0.2 / 0.00 / 0.000 | 71.6 / 0.5 / 0.00 / 0.000 |

- Plain callbacks collapse: on one block, 64 hosts save 300 writes per second and one host 22,800.
- Direct mode removes the callbacks in every pattern that has conflicts, and the hold adds nothing
  to it. Distinct blocks of one extent need neither remedy, since grants stop being widened.
- In `quiet` the remaining client's p99 is far below a commit's time, so its blocks have returned to
  cached mode. The share of 0.00 is that of the hosts that stopped.
- The first cell of `both` contains a stall of 1 s, in the first run on a new cluster. It was not
  investigated, and no other run had one.

## The length of the hold

Without direct mode; rate / p99 in ms / callbacks per operation.

| pattern | hosts | no hold | 1 ms | 5 ms |
|---|---|---|---|---|
| saved-16 | 2 | 37 / 3.2 / 0.35 | 32 / 4.1 / 0.31 | 26 / 11 / 0.09 |
| saved-16 | 64 | 10 / 24 / 0.98 | 9 / 29 / 0.98 | 10 / 19 / 0.98 |
| unflushed-16 | 2 | 139 / 5.4 / 0.06 | 190 / 7.1 / 0.03 | 280 / 11 / 0.01 |
| unflushed-16 | 64 | 11 / 83 / 0.66 | 12 / 78 / 0.62 | 11 / 90 / 0.61 |
| reads-16 | 2 | 113 / 3.9 / 0.08 | 79 / 11 / 0.05 | 69 / 26 / 0.03 |
| reads-16 | 64 | 18 / 20 / 0.79 | 19 / 20 / 0.79 | 18 / 23 / 0.76 |

A hold pays only if the holder has more work for the same block at once. With one client on each of
64 hosts it has none: the client's next request goes to another block, or waits for a flush. The
design expected the hold to serve metadata; metadata-contention.md shows that it does not.

**Choice.** Direct mode on, hold time off. The hold stays behind `host.max_hold_time`.

## Making direct mode fast

All operations on one extent pass through one thread of the primary. On 64 hosts with unflushed
writes that thread was saturated at 9.5 us per write (profile on a busy machine):

| share | work |
|---|---|
| 40% | `send`, more than half of it the wake-up of the receiving host |
| 26% | OpenSSL: decrypting 4 KiB per write, and encrypting the replicated record |
| 12% | receiving |
| 22% | our code, copies and `malloc` |

Each row below differs from the row that it names in one respect.

| variant | saved-16, 2 / 64 hosts | unflushed-16, 2 / 64 hosts |
|---|---|---|
| A: combining only | 54 / 27 | 259 / 125 |
| A, at most 2 uncommitted records | 53 / 27 | 285 / 121 |
| **B: A with offloaded sends (chosen)** | 55 / 36 | 273 / 160 |
| B, at most 1 uncommitted record (C) | 49 / 36 | 286 / 170 |
| B, at most 2 (D) | 53 / 39 | 286 / 168 |
| B, at most 3 | 53 / 37 | 296 / 159 |
| D without combining | 45 / 33 | 157 / 124 |
| D with 4 workers and no inline send | 48 / 35 | 293 / 151 |
| C with write intents | 49 / 34 | 327 / 173 |
| D with write intents (E) | 49 / 32 | 325 / 166 |
| E without offloaded sends | 56 / 26 | 282 / 99 |

- **Offloaded sends: +34% and +28% on 64 hosts.** After two sends in an iteration, small TLS sends
  go to two io_uring worker threads (`IOSQE_ASYNC`). Large ones stay inline, so that a log record does
  not queue behind a commit's replies. Four workers were no better than two. The fleet at 60,000
  ops/s did not change (saved write p50 1.17 against 1.16 ms).
- **Combining: +35% unflushed on 64 hosts, +80% on 2.** A host sends one request for its writes of
  one iteration to the same range. It cannot act on saved-16 with 64 hosts, yet that cell fell by 16%
  in the same run, so a part of these two gains is noise.
- **A limit on uncommitted records: no gain.** The guess was that fewer, larger records would put
  more replies into each send. The store's group commit already has that effect.
- **Write intents: no gain on 64 hosts.** Of 57 writes in a record only 14 survived, so hosts
  sent writes without data, the primary asked one host per block for its data, and answered the
  others as overwritten when that committed. It is linearizable if only a write of the still open
  record supersedes an intent. It removes most of the decryption, but adds a message to each host
  whose data is needed, and messages, not bytes, are the limit. Two hosts gained 14%. Commit 00ae48f
  has the intents and the limit; the next commit removes both.

## Why an unflushed direct write waits for its commit

One host answers an unflushed write from its cache. Two ways to do so on many hosts were rejected by
reasoning:

- *Answer when the primary has ordered the write.* A later read on another host must see it (P6), so
  reads would return uncommitted data (I12) or wait for the commit. After a failover, writes that
  were answered in one order would be resent in another, although no writer was lost. It would also
  save no message, so the limit above would remain.
- *Cached tenures.* The table above: 11,000 per second on 64 hosts, whatever the hold.

## Wrong guesses

- The first profile suggested tuning the executor's maps and allocations. They are under a tenth of
  the thread.
- On a machine with a load average of 20 to 70, the variants differed less than repeated runs of
  one. Only the idle machine ranked them.
