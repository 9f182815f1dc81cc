# K963: A forged marker locks other clients out

- **Found by** a model tester.
- **Symptom.** A user who could only list the socket's directory locked one of its bytes, and the host refused another process as the holder of a lost lock. By the code, a longer lock hid every marker.
- **Cause.** The host trusted every reader of that directory, and took a lock of another length for "no marker".
- **Fix.** If all users can read the directory, the host ignores its markers at the start, and grants no lock. Any lock that covers a marker's byte counts as that marker.
- **Tests.** `test_directory_that_all_users_can_read_has_neither_markers_nor_locks`, `test_long_lock_of_the_directory_hides_no_marker`.
- **Cost.** Locks need `chmod o-r` on a directory that was made by hand. The package and the host create it without that permission.
