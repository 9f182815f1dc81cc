# Waits that end with their callers

## Problem

The maintenance lock was made for renames. Moves and merges now hold it for hours, and a wait for it could not be cancelled. Abandoned commands therefore
delayed clean stops ([K967](bugs/K967-lock-wait-delays-a-stop.md)), and blocked other disks ([K1255](bugs/K1255-long-lock-blocks-other-disks.md)).

## The rule

- A wait for a lock that a command or a background task can hold goes through `MetadataStore::acquire_lock()`. It ends within 250 ms of its caller's exit, or of the host's stop.
- The rest of a committed change, such as the collection after a deletion, outlasts its caller but not the stop. `RecoveryCleanup` continues it.
- No request holds a maintenance lock for long while it waits for another disk's, or a creation lock while it waits for an unavailable pair.
- The waits of `PairServer` share one exit condition.

## Options

They were compared by reasoning.

| Question | Option | Result |
|---|---|---|
| What ends a wait | Cancel the request's whole task | A task that is destroyed between two commits leaves its change half done, with a running host that nobody fences |
| | A callback in `Cancellation` | Every source of a cancellation is a predicate, and would need a notifier |
| | **Poll the predicate** | Chosen. A free lock is granted before the first poll, so a stop still lets an unblocked command finish |
| Several locks | Try all, and start again if one is taken | It starves beside short commands, and gets no silent holder fenced |
| | **Queue in order, with a timeout for each** | Chosen. After a timeout, the lock that was taken comes first |
| A cleanup that finds a lock taken | Rely on the holder | Not every holder cleans up |
| | Queue for the lock | The background task also shrinks pools and resumes merges |
| | **Try the lock each second** | Chosen. One request replaces a scan of 256 buckets on each host |
