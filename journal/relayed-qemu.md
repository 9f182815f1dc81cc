# Recognizing a QEMU behind an unknown proxy

## Problem

The host knows a proxy only by its program's name. Behind any other, a displaced client looks new ([K1120](bugs/K1120-displaced-client-looks-new.md)), and a client can repeat a write whose reply
the proxy has lost ([K1266](bugs/K1266-proxy-discards-a-reply.md)). Both had been called indistinguishable from a direct client. That holds for the peer's process, but the bytes are the client's own,
and the harm needs a client that reconnects by itself. In both reproductions that was QEMU.

## Options

| Option | Result |
|---|---|
| Treat every unknown program as a proxy | No libnbd program could write through a plain name, or keep a shared disk across an upgrade |
| Look for a second socket of the peer | The unprivileged host cannot read another user's descriptors |
| Recognize the handshake | libnbd sends QEMU's options once its program asks for `base:allocation` |
| Require cookies that count from 1, as libnbd's do | It refuses most small clients, such as the tests' own, which sends zeros |
| Recognize the repeated write | It was built and removed ([K493](bugs/K493-repeated-writes-through-a-proxy.md)), because it acted only at the repeat, and refused healthy clients then |
| **A meta context, and a cookie that libnbd cannot send** | Built in 16a13470, and removed |

QEMU 7.2 derives each cookie from an address, so its first request shows it. Later releases number their request slots from 1, so the first reuse does, and a guest reads many times before it writes.
Only 7.2 was run; a test sends the later pattern. An unknown program with such requests gets the rules of a known proxy.

This is a guess, and [a guess may only refuse](ownership.md). A wrong one fails the plain writes at once, with a message that names the token, and not at a later restart.

## Cost

A QEMU behind an unknown proxy, under another name, or on a socket that an unknown launcher has opened, needs a token. If it has written a shared disk, it must be restarted with its host.
A request of an unknown program costs two comparisons, and any other one test of a flag.

## Why it was removed

The rule cannot tell a relayed QEMU from a directly connected one under another name. Six tests of Linux guests use such a hypervisor with plain names, as the manual of release 0.3.0 permits, and each
failed at its first mount. A running VM of that kind would have failed at its host's upgrade too. Another attempt needs a sign of the proxy itself, or an exemption for clients from before the upgrade.
