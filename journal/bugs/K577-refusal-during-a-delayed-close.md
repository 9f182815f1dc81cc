# K577: A host refused a QEMU whose close on another host took over 2 s

Found by a model, by reading the refusal of [K575](K575-checker-rejects-a-correct-refusal.md).

**How it showed.** A client with a name of QEMU's disconnected from a paused host, and opened the disk through another host on its machine. After 2 s it was refused as stale, although it had lost nothing.

**Cause.** The fix of K30 polled the first host's registry file for 2 s. A pause or an outage can delay that host's close for longer.

**Fix.** If the file lists the client as open, the host first sends the probe of an open, which waits until the other host has closed its disconnected clients or is fenced. The 2 s then only cover the write of the file.

**Cost.** One probe before such a refusal.

**Test.** `test_open_through_another_host_waits_for_a_delayed_close` fails without the fix.
