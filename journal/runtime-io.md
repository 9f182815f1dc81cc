# Streams and files on io_uring

## Problem

A saved write crosses a Unix socket four times and a TLS link four times, and 70 processes share one
machine. System calls and wake-ups dominate on this VM, so the loop must add little to a bare socket.

## Measurements

Two threads echo 4 KiB messages (`fencevol-stream-bench`; the reference is a 20-line C program with
blocking `send` and `recv`). Three alternating runs. Other builds kept the 32 cores at a load of 37 to
49, so the figures are noisy; the first run at depth 1 was slow for every program.
A null system call took 0.2 to 0.55 us.

| Case | Round trip p50, us | CPU per message, us |
|---|---|---|
| Bare TCP, blocking, no TLS | 92.8, 14.9, 17.1 | 37.1, 7.8, 13.1 |
| TLS, depth 1 | 119.7, 33.3, 29.2 | 49.9, 18.1, 15.3 |
| Unix socket, depth 1 | 88.5, 16.0, 14.5 | 32.9, 8.3, 7.9 |
| TLS, 64 connections of depth 1 | | 18.9, 16.1, 12.3 |
| Unix socket, 64 connections of depth 1 | | 4.0, 5.5, 5.0 |
| TLS, one connection of depth 32 | | 3.9, 5.7, 3.8 |

`perf` on the 64 TLS connections: kernel 51%, libcrypto 26%, libssl 9%, the program 8%, libc 6%.
`openssl speed` gave 2.5 GB/s for AES-128-GCM under a similar load, which is 3.3 us to encrypt and
decrypt one message. A message that shares its `send` with others costs little more than that; one
that travels alone costs three to four times as much. What remains to gain is therefore in batching
and in the cipher, and little of it is in the loop.

## Choices

Only the chosen option of each row was built. The reasons are arguments, not measurements.

| Question | Options | Choice and reason |
|---|---|---|
| Sending | `IORING_OP_SEND`; `send(2)` | `send(2)`. A ring send completes inline, so the same `io_uring_enter` returns without sleeping and a second one follows: two system calls either way for one stream. With N streams it costs N - 1 more, 0.3 us each beside 5 us of TCP. In return the first message leaves before the next is encrypted, one cache-warm buffer serves all streams, and no buffer outlives its stream |
| Timeouts | A timeout for each wait; one absolute `IORING_OP_TIMEOUT` | The latter, updated only when the deadline moves earlier, so a wait programs no kernel timer. It also runs on CLOCK_BOOTTIME |
| Destroying an object with a request in flight | Reference counts and deferred deletion; cancel and wait | Cancel and wait. It costs a system call at close, and every request is then a plain member |
| TLS | OpenSSL with a custom BIO; kernel TLS; own record layer | OpenSSL. It copies each record twice in each direction; all copies in user space were 3.6% of the profile. Kernel TLS needs a module that not every kernel has, and an own record layer is cryptography of our own |
| Refusing a channel | Send the ClientHello with the preamble; wait for a one-byte reply | Wait. Hosts retry refused connections during a failover, and a refusal then costs no key exchange. A close with unread input would also be a reset, which could overtake the reply |
| Ring size | | 64 submission and 256 completion entries: 16 KiB of locked memory with the buffer ring. 64 hosts started in 1.1 s as `nobody` under the 8 MiB limit |

## A ring outlives its process

The kernel tears a ring down after the process has exited, and its requests keep their files open
until then. Two consequences shaped the design:

- A listening socket with a pending accept would go on accepting, so a dead target would not refuse
  connections and its successor could not bind. The ring therefore polls an epoll instance, which
  holds no reference to the socket. Established connections closed 11 to 15 ms after SIGKILL.
- A lock on the data directory can be released while a killed target's write is still in flight, and
  that write could land after its successor has read the log. The lock is therefore also taken on the
  descriptor that the writes use.

## Wrong guesses

- The first version reported the end of input to a paused handler that had nothing left to read.
  libnbd half-closes its socket after `NBD_CMD_DISC` and still reads replies, so a paused stream now
  reports only a failed send.
- A `fallocate` larger than the free space was expected to fail without effect. On ext4 it allocates
  until the disk is full, so the free space is checked first.

## Not tried

Polling briefly before sleeping, kernel TLS, and an AES-GCM implementation with VAES. None of this has
run on Linux 6.1; it uses only features that 6.1 has.
