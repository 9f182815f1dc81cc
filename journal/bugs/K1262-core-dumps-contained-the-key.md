# K1262: Core dumps contained the key

- **Found by** a model's reading of the code.
- **Symptom.** Only the systemd units filtered core dumps. That of a command, or of a node outside them, had the key.
- **Fix.** A process sets the units' filter on itself before it reads or generates a key. If it cannot, it becomes undumpable.
- **Options.** `MADV_DONTDUMP` misses OpenSSL's copies. `RLIMIT_CORE` does not apply to a dump into a pipe. `PR_SET_DUMPABLE` alone also closes `/proc/PID` to the same user.
- **Cost.** Such a dump has registers, but no stack. To debug a crash, write `0x33` to `/proc/PID/coredump_filter`.
- **Test.** `test_core_dumps_omit_the_memory_of_nodes_and_commands`.
