# One name, one disk

Testers found six ways to give two things one name, or to miss a name (K911 to K916). Each path guarded the namespace by itself:
the administration service had a list of the requests that add names, and the move had a copy of its retry loop.

## Claims

`NameClaims::claim_names()` now takes the locks, searches its own pair, asks the others, and retries. The catalog's changes call
it, so a request cannot forget to.

| Option for a disk and a snapshot with one name | Result |
|---|---|
| Forbid `@` in new disk names | It breaks such names, and existing ones still need the search in all pairs |
| Add snapshots to the name filters | A commit of the monitors for each snapshot, and the filters hold only 65,536 names |
| Hold the creation lock through a snapshot's creation | The creation takes other ranges of that lock, so it can wait for itself |
| Use the disk's maintenance lock | A merge holds it for hours |
| **A second lock for names with `@`** | Chosen. A disk's creator also asks the pairs that may have the part before the `@` |

A closed pair refuses additions to its filter. An exemption in that message would have needed a wire version, so a recovery sends a
reset, which is also safe under one creation lock: a rebuild waits for all of them.

## Searches

Any fixed number of rounds can miss a disk that moves in each.

| Option | Result |
|---|---|
| Repeat until the monitors' views are unchanged | It never ends beside continuous creations |
| Hold the creation locks of all candidates | An open would wait for a repair, and an inspection would get paused hosts fenced |
| **Two rounds with equal answers** | Chosen. A miss carries the version of the name's bucket, so only changes of 1 in 256 names repeat it |

Waiting for every candidate would detect each duplicate, but a pair that is down would stop the opens of the others. The search waits
250 ms for the reachable ones. That limit matters only for duplicates that release 0.3.0 has left, which `check` finds without it.

## Lists

The first idea was to list unfinished copies too, and to take the union of two rounds. That still misses a disk that moves during
both. One request for all pairs would have needed a wire version, and a second path until `upgrade finalize`.

Instead each host takes a shared lock that delays the deletion of a move's source, and probes the command. The command echoes when all
pairs have probed. Each disk is then in some catalog, and stays there until that has been scanned. Older commands echo at once, and
older hosts do not probe, so both keep working. The deletion polls, because a queued request would deadlock two lists.
