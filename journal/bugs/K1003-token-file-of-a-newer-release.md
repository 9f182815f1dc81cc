# K1003: A refused host erases a token file of a newer format

Found by a model tester, who raised the file's version field. An unreadable file counted as empty, and the clean stop saved that table.

**Fix.** An unreadable file is replaced only once the host has a token to save, which needs an epoch. Refusing to start would have let one flipped bit stop a host.

**Test.** `test_token_file_of_a_newer_release_is_not_erased`. There is no cost.
