# Upgrades of loaded clusters from every release

## Problem

Only small archived fixtures covered 0.1.0 (a6518d9) and 3321fdc, and the [earlier trials](review-upgrade.md) of 0.2.0 (328edd5) neither dropped unsynced writes nor recorded which step
their kills had hit. They were also no command that anybody could repeat.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do the old programs come from? | `make upgrade-test` builds them from the git history, once | Larger fixtures, which have one history each. A stage of `make test`, which cannot afford three more builds |
| How does a crash reach each step? | The fault shim delays each request by 2 ms and limits a drive to 30 MiB/s, and 24 lifetimes grow geometrically from 20 ms to 4 s | Crash points in the product, which would cover only the steps that their author thought of |
| What is expected after a crash? | Two image files for each disk: as saved, and after the batch in flight | `fencevol-bench verify`, which would make the check depend on the state file of an old generator |

## Method

The old program runs 3 hosts and stores of 256 MiB, with four disks of 152 MiB in all, one of them shared. Five clients write, zero and verify through a failover, a host's
power loss and a power loss of all nodes. The changelog's steps follow. Half of the seeds reboot first, and half start the clients during the conversion, earlier than the changelog allows.
Each of the 25 crashes is a kill, or a power loss that drops unsynced writes. Afterwards `check` and `scrub` must repair no block, and every block is read from each target alone.
The upgraded cluster then survives a power loss under load, a second pair, a snapshot and a move. At last the test overwrites a sector, and expects its own check to fail.

## Results

36 of 36 runs passed, 12 for each release: seeds 0 to 3 with their stores in memory, and 4 to 11 on a disk. They found no defect.

Of the 288 timed crashes of the first 12 runs, 158 left both stores in their old format, 6 left one, and 124 neither. In each of those runs, 5 to 11 target processes were crashed
after they had converted checksums. In each of the next 12, both targets were still converting after the last crash.

Not covered: block devices, read errors, a target that is out of sync at the upgrade, and writes that are torn within a block.
