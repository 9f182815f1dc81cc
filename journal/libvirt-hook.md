# Carrying a token through libvirt

## Problem

A migration's destination needs the source's token, and a restore needs the token of the saved run. libvirt lets a hook rewrite
the XML only in `migrate` and `restore`, not at an ordinary start, and does not tell `prepare` why a domain starts.

## Options

Only the chosen ones were built. The others were rejected by argument.

| Question | Option | Result |
|---|---|---|
| Where the token travels | Read the disk's current owner at the destination | Any start would pass as a migration, and an old image would get the newest token |
| | The live XML's metadata, set by a background `virsh metadata` | Chosen. Until it is stored, a migration is refused, and so is the restore of a save |
| Where `attach` runs | In `migrate` and `restore` | A failure before `prepare` runs no `release`, so the attachment would stay |
| | In `prepare`, with a mark that those two leave in the XML | Chosen. `migrate --persistent` of a transient domain defines it with the mark, so the background job removes it there |
| What `release` detaches | The alias | A second daemon's refused start of the same name on that host would detach the running VM |
| | The tokens in a file that `prepare` wrote | Chosen. The next `prepare` also finds there what a failed `release` has left |
| Restore without a token | Attach without `--after` | Only for images from before the hook, which have no element. Otherwise every domain with plain names would keep K31 |

## Wrong guesses

- The tests first ran `libvirtd` as pid 1 of its namespace. It does not reap the daemonized QEMU processes of its capability
  probe, and waited 40 s for each: a start took 81 s. A shell is pid 1 now.
- The load generator's migrations were expected to need their child process still. A token is the identity, so that code is gone.
