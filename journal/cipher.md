# A faster AES-GCM

## Problem

TLS was 10% of a host's and 14% of a target's CPU time in the main job, and 25 to 30% in sequential transfers. Debian 12 has OpenSSL 3.0, whose
AES-GCM does not use the VAES instructions: 4.9 GB/s on this processor, against 22.5 for intel-ipsec-mb, which is the roofline.

## Options

The first three rows are from earlier prototypes.

| Option | Result |
|---|---|
| GnuTLS, libgcrypt | 4.8 and 5.4 GB/s. No gain |
| OpenSSL 3.6 | 20.3 GB/s, but the package would have to carry its own copy, without Debian's security updates |
| A record layer of our own on intel-ipsec-mb | Hosts -8%, targets -12% of CPU time. Rejected: nonces, limits and key updates would be our code |
| **An OpenSSL provider on intel-ipsec-mb** | Chosen. It has no cryptography and no record logic, and the wire format is unchanged |

`fencevol-stream-bench --key` echoes messages over TLS on loopback. CPU time per message in microseconds, for three alternating runs on one core of a busy machine:

| Message size | OpenSSL's cipher | The provider |
|---|---|---|
| 64 B | 14.6, 15.0, 14.6 | 14.2, 13.9, 13.9 |
| 4 KiB | 18.7, 20.4, 17.5 | 16.1, 16.3, 15.1 |
| 20 KiB, a flush of five blocks | 36.8, 42.9, 42.0 | 23.7, 26.0, 25.9 |
| 256 KiB | 414, 402, 391 | 235, 180, 180 |

I expected small messages to become slower, because intel-ipsec-mb clears the vector registers after each call. They did not.

At first the provider offered its cipher only with AVX-512 and VAES, on the guess that the two libraries are equal without them. On an AMD EPYC with AVX2 they are not:
a record of 16 KiB takes 3.95 us against OpenSSL's 4.96, and one of 64 bytes 40 ns against 298 (the cipher alone; one run). It now needs only AVX2. What remains over a record layer of our own is
OpenSSL's copy of each record into its buffer and out again.
