# K1770: Repeated scrubs with a short timeout never finish (open)

- **Found by** the model that ran the [last promise check](../promise-check.md#release-040-at-full-size), in two runs.
- **Symptom.** `scrub --timeout 10s` timed out for 100 s after damaged blocks, on an overloaded machine.
- **Probable cause,** only read. Each call starts at the first extent, and pauses beside writes. `Replica` starts each pass without a cancellation, so the earlier ones keep running. A hang is not ruled out.
- **Not attempted,** and there is no test. A pass should end with its caller.
