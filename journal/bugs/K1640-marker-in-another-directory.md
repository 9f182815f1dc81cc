# K1640: A holder behind a linked socket had no marker

- **Found by** a model tester.
- **Symptom.** A holder used a bind mount or a hard link of the socket file. After a fence, its child overwrote the next holder's saved data.
- **Cause.** The library set its marker in the directory of the path that it was given. The host found none in its own, and concluded that the holder had acted on the loss.
- **Fix.** The host appends its directory's device and inode to `reply_host_time`, and the library requests no lock from another directory. Release 0.3.0 ignores the two fields, and its hosts send none, so the check needs both sides upgraded.
- **Rejected.** A test of the socket's link count or mount flag. It cannot tell the original name from the link.
- **Cost.** Such a holder must mount the directory instead. Its I/O is unaffected.
- **Test.** `test_hard_link_to_the_socket_permits_io_but_no_lock`.
