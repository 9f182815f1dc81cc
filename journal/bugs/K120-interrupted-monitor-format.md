# K120: An interrupted `format` of a monitor cannot be repeated

Found by the operator tester, a model.

**How it showed.** `format` said that the monitor had data, and `status` that its disk was empty.

**Cause.** `format` creates the file before its first write, and refused any existing file.

**Fix.** It accepts a file that it can read in full and that has only zeros.

**Cost.** None.

**Test.** `BootstrapTest.InterruptedFormatCanBeRepeated`, and `test_interrupted_format_of_a_monitor_can_be_repeated`, which fails with
the program of 3321fdc.
