# K501: Three kinds of failed seeds were blamed on the simulator, one of them rightly

Found by simulator seeds at commit 162dcc6, those from 8000000 on at ee11168. A developer, a model, traced them and changed the simulator in three ways (37f4bad, 982fb35).
A second model reviewed the changes, kept the first and reverted the other two.

## Seed 7003265: the operator trusted an outdated status

- **Symptom.** One target returned with an old disk, the other with a torn last batch, and three hosts had rebooted. The volume waited, as `docs/failures.md` describes, and nobody put the current disk back.
- **Cause.** `restore_old_disks` read the status within 0.3 s of the power cut. It still described the previous processes as healthy, so the episode ended.
- **Fix.** The episode reads the status at least 1 s after the power cut, like the other episodes with an operator. Its timeout of 12 s thus starts up to 1 s later.
- **Test.** Only the seed, with the wait applied to its second episode alone, because a wait in the first changes the run.
- **Review: kept.** That timeout asserts nothing: it only decides when the operator puts the current disks back. The timeout of the final recovery and the checks of data and fences are unchanged.
  The episode, during which view versions may repeat, can last up to 1 s longer.

## Seeds 7004008 and 8002795 fail because of the open K502

- **Symptom.** One target returned with a copy from the middle of a write, and its in-sync peer had rebooted. The markers of the first showed LSN 239, and the peer's log ended at 238.
  The store stayed closed until the operator opened it, and every shard served 0.2 s later.
- **Attempt.** `recover_with_overrides` counted that as a recovery.
- **Review: reverted.** The peer had every commit, and the volume still needed `force`. The simulator was right to report that wait: see [K502](K502-wait-for-a-torn-old-copy.md).

## Seeds 7024989 (at 162dcc6) and 8022590 (at ee11168) fail because of the open K55

- **Symptom.** A host's sessions were reset every 17 ms while 30% of its wake-ups took up to 50 ms. Another host waited for it, and it was fenced after `fence_timeout`.
  The checker saw no fault that justifies a fence. In the second seed, three of four hosts were reset every 31 ms, and the target was starved too.
- **Attempt.** Resets less than two round trips apart count as a cut. Adding the host's mean scheduling delay raised that bound by 30 ms, which passed the first seed.
  The second needed a further 15 ms for the target's delay.
- **Review: reverted.** The bound was widened until the seeds passed, so it excused fences that had been failures. A running host that is fenced during repeated resets
  is [K55](K55-packet-loss.md), which is open.
  The first seed shows that it does not take resets of most hosts: only the starved holder, one of two hosts, was reset.
