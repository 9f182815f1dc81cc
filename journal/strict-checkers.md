# An error needs its exact cause

## Problem

The checkers excused errors by time alone: any fence of a host excused every later error of its attachments, also after a resumption. That had hidden two bugs.
The simulator's VM did not check its errors at all.

## Rules

| Error | Was excused by | Now needs |
|---|---|---|
| A plain first write fails after 30 s | Its duration | Another plain client that had sent a write, and had not exited, been fenced or been displaced by the end of those 30 s |
| An attachment is stale | Any earlier fence of its host | A takeover, a revocation, a rollback, a lost registry or predecessor; or a fence after its last success, with an unsaved write or an open handshake. After a crash only a prevented drain counts |
| A host refuses a process that has left another host ([K575](bugs/K575-checker-rejects-a-correct-refusal.md)) | A fault of that other host | Nothing excuses it. The load's clients no longer have a name of QEMU's |
| Simulator: a client is stale between a revocation and its fence | The revocation | A client from before that epoch, and no successful open in the epoch before the revocation |
| Simulator: a client is stale after a clean stop | Any earlier open on another host | Such an open since the start of the client and of the stopped epoch |

`host fence` commits the revocation one view before it starts the fencing. A host reads the revocation once in each epoch, before it admits a client, and then makes its
suspended clients stale. If it has just restarted, it can thus refuse them before any view shows a fence. That is correct, and the only case that the exemption covers.

## Options

| Source of the cause | Assessment |
|---|---|
| The host's error message, verified against the record | Not built. The simulator's VM would need a further command after each error, which changes every seed |
| The record alone | It cannot tell whether a drain was possible: every crashed epoch is fenced in the end |
| **The record, and the drain's event** | Chosen. A drain counts as prevented only by a fence, its timeout, or a primary that ends its sessions. Any other failure excuses nothing |

The first version knew only the fence, and rejected 18 of 1,000 seeds. All were the drain's documented timeout.

## Results

| Run | Exercised | Violations |
|---|---|---|
| 2,000 seeds | 245 failed tokens, 1,127 drains, 126 failed drains, 1,075 resumptions after a fence or crash | 0 |
| 1,200 further seeds, and 300 with `--faults overrides` | Not counted | 0 |
| Two long runs of 7 minutes with 5 hosts | 91 fences, 31 drains, 6 prevented drains, 765 attachments | 0 |

A mutation that ignores a successful drain fails at seed 3. A real host whose crash log is deleted showed a wrong guess: the first rule for handshakes
accepted any open within the observer's bounds of a fence, even a successful one.

## What remains

- The long run's attachments change hands every 2 s, and a takeover excuses an error from its start. Of the attachments that its crashes and fences hit, only a few test the new rule; the simulator does.
- The checker believes a host that reports a prevented drain. A run on separate machines reads no log, so there a crash counts as a fence.
- Any fence of a predecessor's host before the handover excuses its successor, even if the predecessor resumes.
- A close is not recorded, so an idle writer that has closed its disk but not exited still excuses a timeout.
- A read of zeros passes if any trim explains it, and the simulated operator would excuse a lost sole copy that blocks other shards.
