# K1121: A process without the token writes after its lock's holder has closed

- **Found by** a model, as the remainder of [K311](K311-orphan-of-a-former-holder.md).
- **Symptom.** A holder closes its lost lock. Its daemon then writes through a plain name, over the next holder's data.
- **Cause.** Locks are advisory. The same daemon, writing a range that needs no lock, sends the same bytes at the same time.
- **Open.** Refusing both would forbid every plain write on a host that has ever had a lock. The lock's token tells them apart.
- **Narrower rules.** Keeping the inherited tag of a lost lock refused for ever was prototyped for K311, and refused a healthy VM that the holder had started. Refusing every process that is older than the
  loss would end each plain VM of the host. A delay after the close only moves the window. None covers a close without a loss, where the holder itself has ended the protection.
- **Test.** An expected failure in `tests/known_bugs/test_lock_attribution.py`.

## The two histories

In both, a holder takes a lock and closes it, another host gets the lock and writes, and a process without a token then writes the same range.

1. The process never relied on the lock. Its write must succeed, because locks are advisory.
2. The holder had told it to write, through a pipe or a file. Its write must fail.

The host sees the same process, ancestry and bytes, because the order to write does not pass through it. The process can also have started later, or run on another host, and its disk need not be that of the lock.
A refusal of both must therefore cover every plain write in the cluster, for ever after the first lock. The [recognition of QEMU](../relayed-qemu.md), which narrowed K1120 and K1266, has no counterpart here:
the program's kind says nothing about its reliance on a lock.
