# K1501: Two recipes of the backup guide went wrong

Found by a model tester who followed the guide.

- **K1501.** If an incremental backup failed in the deletion of `monday`, the text told the operator to delete `tuesday`, the only remaining base. It now distinguishes that case. The script is unchanged, so there is no new test.
- **K1502.** The restore refused the backup of a disk that holds qcow2. A backup is byte-exact, so the recipe now has `--raw`.
