# K1013: A stopped `memory-holder` outlives its cluster

- **Found by** a model tester.
- **Symptom.** A target's process group got SIGSTOP, and the target alone SIGKILL. Its child kept the memory, also after `cluster destroy`.
- **Cause.** The holder must run to see the end of its pipe, and nothing continued it.
- **Fix.** Its parent-death signal is SIGCONT. SIGKILL would let it exit before the target, which is what it exists to prevent.
- **Test.** `test_stopped_holder_ends_with_its_target`.
- **Cost.** None. Its gain at full load is still unmeasured.
