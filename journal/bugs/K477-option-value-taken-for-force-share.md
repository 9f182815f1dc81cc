# K477: An option value with a U turned the check of a copy off

- **Found by** the clients tester, a model.
- **Symptom.** `qemu-img convert -obacking_file=Ubuntu.img` exited with 0 and a copy of no instant.
- **Cause.** Any argument with one dash and a `U` counted as `-U`. So did a separate value, an operand after `--`, and the `-U` of a server that `nbdcopy` starts.
- **Fix.** The short options of `qemu-img` are parsed as by `getopt`, and an unknown one is assumed to take a value. `nbdcopy` has no such option.
  The host keeps the first 256 arguments in their positions; it had dropped repeated and empty ones. No cost.
- **Other parsers.** `-incoming` is compared with whole arguments, so only a value that is exactly that word is mistaken, as in `-name -incoming`.
  That stays: telling the two apart needs the option table of each QEMU release, and a missed `-incoming` would refuse a migration.
- **Test.** `ClientTraitsTest.ValueOrOperandIsNotForceShare`.
