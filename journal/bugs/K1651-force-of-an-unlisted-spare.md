# K1651: `force` did not find a spare that was added as the guide says

- **Found by** a model tester of the operator's tools.
- **Symptom.** A spare was listed only in the file on its own machine, and had replaced a target. On any other machine, `force` failed with `the configuration has no node named "spare-0"`.
- **Cause.** Unlike the other commands that name a target, `force` looked only in the file.
- **Fix.** It asks the monitors for a name that the file lacks. If their state is from before the replacement, the command still needs a file that lists the spare.
- **Cost.** A misspelled name is refused only after that query.
- **Test.** `test_spare_that_the_file_lacks_can_be_forced` fails without the fix.
