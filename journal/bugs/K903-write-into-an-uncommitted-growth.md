# K903: A saved write beyond the former end was lost with an uncommitted growth

- **Found by** a model tester.
- **Symptom.** A client connected with a token during `disk resize`, got the new size, and saved a write in the last extent. After a power loss the disk had its former size.
- **Cause.** The connect read the size from the cached catalog page, and committed nothing. The reopen of a plain client did the same.
- **Fix.** `Catalog::locate_entry`, which every lookup uses, returns an entry only once its page is committed.
- **Cost.** A lookup waits for one commit if its own host has just changed that page.
- **Test.** `LaterConnection` in `tests/unit/disk/request_dependency_test.cpp`.
