# K31: A restored VM, a resumed source, or two guests behind one daemon overwrite saved data

Not fixed. Known by reasoning; the clients tester, a model, showed all three cases.

Each case gives the host the same requests, from processes with the same command lines, as a use that it must accept:

| Mistake | Correct use that looks the same |
|---|---|
| The source is resumed after a migration and writes; then the destination writes | The source writes until the switch-over; then the destination writes. A raw disk's destination sends nothing at the switch-over, and the source only a flush, as its guest does at any time |
| A VM is restored from a file after its disk was written | A migration whose source has exited before the destination's first write. libvirt starts both with `-incoming defer` |
| Two guests use one `qemu-storage-daemon` | One guest uses it |

The difference lies in when the guest's memory was captured, which only QEMU knows. Two narrower rules were considered and not built. Refusing a destination that opens a disk with no connected source
would refuse every correct restore too. Refusing one whose source wrote after its open would refuse every migration under load. A fix needs the launcher to pass the disk's writer revision of the
time of the capture, which is a new feature.

`tests/known_bugs/test_vm_mistakes.py` has an expected failure for each case.
