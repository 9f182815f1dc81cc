# K515: A VM named `-incoming` passes for a migration's destination

- **Found by** a fixer, a model, during [K477](K477-option-value-taken-for-force-share.md).
- **Symptom.** A second start with `-name -incoming` opens a running VM's disk, and its write replaces that VM's saved data.
- **Cause.** `classify_client` compared every argument with `-incoming`, also the values of other options.
- **Fix.** In a VM's command line, `-incoming` counts only before `defer`, or before a value with `:` or `=` that is neither an option nor an NBD URI. A list of transports was rejected, because a new one would have its migrations refused.
- **Second fix.** An image operand with those characters still passed for an address, and after 256 arguments the host kept no values. It now skips the value of each option that takes one in QEMU 7.2; the list comes from
  running that program with each option of its help. After 256 arguments it omits only whole repeated groups of options with their value, which cannot change how the others are parsed.
  That also admits a destination whose late `-incoming` was omitted as the repeat of such a value.
- **Limits.** For an option that the list lacks, the first rule applies. Arguments after the 4,096th kept one are ignored, so that VM counts as booted.
- **Tests.** `test_second_start_of_a_vm_named_incoming_is_refused`, `test_destination_named_incoming_is_admitted` and `test_destination_with_a_long_command_line_is_admitted` in `tests/cluster/test_second_starts.py`, and `ClientTraitsTest.ValueOfAVmOptionIsNoOption`.
