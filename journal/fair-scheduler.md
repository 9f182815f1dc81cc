# One rate for each disk

## Problem

The write-back had four windows, a rule for commits older than 20 ms, and a smaller window for a flooding disk. They bounded
each host's bytes in flight, so an overload was shared equally among hosts and became a queue in the targets' logs, where every disk
waited. On a disk that carried too little, the median saved write took 0.2 to 17 s. The flood window also slowed a bulk writer 4.3 times
beside a disk that read twice a second.

## Options

| Option | Assessment |
|---|---|
| A fair queue of disks on the primary | Not built. The data has then crossed the link, and takes the target's memory. A host's records commit in order, so the primary cannot let one disk's pass another's |
| A window for each host, granted by the primary | Not built. It is fair among hosts, so the quiet disks of a host with a busy one still wait |
| **One rate that every disk is granted** | Chosen. Disks below it never wait, so the shares are max-min fair across hosts, and the primary needs no state for each disk |

The primary derives the rate from its commit delay, and the host derives a second one from the rest of the round trip. While the delay is
below its target there is no limit, and a flush is sent within its call, as before.

A standing queue hides the unloaded delay, so a controller that limits the rate drains its queue every 2 s. The link's allowance was first 2 ms.
The quiet disks' p99 on an overloaded link was then 10.2 ms in `FairShare.OnlyTheBusiestDisksWaitForAnOverloadedLink`; with 1.5 ms it is below 10.

Direct reads are not scheduled. A deep queue of reads of one hot block filled the primary's thread, so reads of one range now share a request.

## Not built

- Compaction and scrub keep their own pacing. The busiest disks yield to the delay that they cause.
- The cache and the dirty limit still use the flood detector.
- Reads, trims and direct writes have no rate.
- A second connection for liveness. Heartbeats already have their own connection and thread. A ping tests the data connection, so it has to use
  it, and bytes that arrive ahead of it count for it. Neither remaining case of [K55](bugs/K55-packet-loss.md) is a queue behind data: one is
  loss of the heartbeats themselves, and the other needs messages that resume.
