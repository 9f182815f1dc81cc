# K961: Every node and command dies of SIGILL if the kernel has not enabled AVX

Found by a model tester, in a guest with `clearcpuid=avx`.

**Cause.** intel-ipsec-mb 1.3 selects its code by CPUID alone.

**Fix.** `__builtin_cpu_supports`, which also reads XCR0, decides whether the provider is offered, and whether the library may select AVX-512.

**Test.** `test_nodes_start_if_the_kernel_disables_avx`. The emulator has no AVX-512, so a kernel that disables only that is untested.

**Cost.** Such a machine uses OpenSSL's cipher.
