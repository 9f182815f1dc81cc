# K962: `key generate` and `cluster up` write through a planted file

Found by a model tester. Another user who created `NAME.partial` first got the new key, or had root overwrite any file.

**Cause.** Temporary files were opened with `O_CREAT | O_TRUNC`. `cluster up` also wrote into a runtime directory before anything had checked its owner.

**Fix.** `create_fresh_file` unlinks the name and opens it with `O_EXCL`, for text files and for stores. The owner of a runtime directory is checked before
anything is created in it. The units also exclude the memory from core dumps, because it has the key.

**Tests.** `tests/cluster/test_planted_files.py`.

**Cost.** A core dump of a unit has only the registers.
