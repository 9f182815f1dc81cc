# Paths to lost data in the defaults, limits and recipes

A model-labelled reading of the README, the operator's pages, the "Limits" sections, the configuration
keys and packaging/. The question for each line: can following it, or leaving it at its default, lose data
or give a wrong answer with exit status 0? [safe-recipes](safe-recipes.md) has the copy commands, and
[host-hold](host-hold.md) the fence agent.

## Fixed

| Path | Change |
|---|---|
| `werror=report` gave a full store to the guest as an I/O error | Both QEMU commands pause the guest, as the domain did |
| `disk export` of a disk that is written gave a torn image, without a warning if the writer came later | It reads the disk twice, and fails on a difference |
| `disk import` of a growing file, a running VM's image or a mounted device | It compares the modification time, and claims a device |
| `blkdiscard --force` erased a mounted device or a running target's store | `wipefs`, and no `--force` |
| A repeated `key generate >cluster.toml` truncated the configuration before it refused | `noclobber` |
| "Stop the target, delete its store" did not ask whether the peer has a copy | `scrub` and `target drain` come first |
| "Restart one node at a time" is wrong for an upgrade of the protocol | The package has the changelog |

For the export, a second pass only for open disks was rejected. No single query tells whether a disk was
written: a client can be in the middle of its open, on an unreachable host, or resume from a clean stop
without a new open. Refusing all open disks would forbid the backup of a paused VM. A block that changes
and changes back between its two reads goes unnoticed. An export of 256 MiB took 1.47, 1.71 and 1.46 s,
and with `--allow-changes` 0.91, 0.80 and 1.07 s, in alternating runs on a busy machine.

## Found harmless

- A `runtime_directory` on a real disk: its regions carry the kernel's boot id.
- A wrong guess: that an idle stale guest could be live-migrated, and take its disk back as a new process.
  QEMU 7.2 flushes at the end of every migration, so the migration fails.
- The timeouts, windows and cache sizes: unsafe combinations are refused, and the rest cost only time.
- `--overwrite`, `--shrink`, `--raw`, `force` and a lower `min_copies` each need an explicit flag.

## Open

None of these was reproduced.

| Path | Why it remains |
|---|---|
| A client reconnects from a new process, through a forking proxy or `nbd-client`, after it has lost unflushed writes | NBD carries nothing that ties the new process to the old one |
| `qemu-img` or `nbdcopy` reads a shared disk that is being written | It needs snapshots |
| A saved VM is restored after its disk was written, or another [mistake with guest memory](rules/disks.md#second-starts) | The host does not see a guest's memory |
| A node in a VM is suspended without `CLOCK_BOOTTIME` advancing, and then serves cached reads | Leases need a clock |
