# K248: A new store held less than a grown one of the same size

- **Found by** the operator tester, a model.
- **Symptom.** A store that grew from 16M to 124M holds 86.7 MB, and a new one of 124M held 84.2 MB. If the grown one was full, its peer's replacement stayed out of sync.
- **Cause.** Growth keeps the segment size, and some reserves are counted in segments.
- **Fix.** A target that formats a replacement knows its peer's capacity from the peer's hello. If the usual layout has less, it takes that of a smaller store that has grown to this size, if that has enough.
  Limiting a grown store's capacity was no option, because a released store that is full would then exceed it.
- **Cost.** A replacement with smaller segments can grow only as far as a store that was formatted with them.
- **Test.** `test_new_store_holds_as_much_as_a_grown_one_of_its_size` fails without the fix.
