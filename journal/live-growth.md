# Growing the disk of a running domain

After `disk resize`, `virsh blockresize` fails with "Cannot grow NBD nodes": QEMU reads an export's size only when it connects.

| Option | Result |
|---|---|
| Add a second NBD node, reopen the raw node onto it, and do that again to restore libvirt's node name | Built, in the commit "Try to grow a running disk by swapping its NBD node". It needs no pause, and had worked by hand with plain names. I expected the same with attachments, but the host refuses their second connection: 3 of 3 tests |
| Allow a second connection from the same process | Not built. One connection is what keeps two clients behind one proxy from sharing a token |
| Swap through a second token, with `attach --from` | Not built. The domain's token would detach the disk twice, so a later `virsh save` could not be restored |
| Park the raw node on a dummy while the NBD node is replaced | Not built. A failure in between leaves the guest without its disk |
| The host closes the connection while the guest is paused | Chosen. QEMU's nodes never change, and the worst state is that of a restart of the host process |

libvirt 9.0 sets no `reconnect-delay`, so one request must fail before QEMU reconnects. The program sends it through the monitor.

The first version took a successful `blockresize` as proof of the new connection. In a repeated run QEMU already has the size, so the guest was resumed on a
closed connection and met the error itself: 4 of 10 runs of the fault test failed. The program now tries `blockresize` first, and disconnects only if that fails.
The tests use `error_policy='report'` and a guest that halts at any error. They read the capacity from the virtio register; no Linux guest was tried.

SIGKILL between `virsh suspend` and `virsh resume` left the guest paused, and a repeated run took that for the operator's pause. A detached process now does those steps, so only a kill of both
processes interrupts them. For that case it marks its pause in the domain's live metadata, and the next run resumes the guest.
