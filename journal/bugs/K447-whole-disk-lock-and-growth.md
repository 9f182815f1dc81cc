# K447: The default lock of the whole disk did not cover a growth

- **Found by** the clients tester, a model.
- **Symptom.** A disk grew while `fencevol lock DISK` waited. Its command and the holder of a range in the new part then ran at once, and lost an update.
- **Cause.** The default length came from the disk's size at the open.
- **Fix.** The default range ends at 2^62, and the host accepts that end. A second look at the size after the grant would miss a growth under the lock.
  Extending every lock that reaches the disk's end would deadlock a program that holds one, grows the disk and locks the new part.
- **Cost.** A host of an earlier release refuses the default range.
- **Test.** `test_default_lock_covers_a_growth` in `tests/cluster/test_application_commands.py`.
