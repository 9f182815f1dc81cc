# K435: A QEMU that had just detached a disk was refused it by another host of its machine

- **Found by** the tester of the VM fixes, a model. It is a regression from the fix of K30.
- **Cause.** The first host's file lists the client as open until the close has ended, and the second host read it only once.
- **Fix.** While the record is open, the second host repeats the read for up to 2 s. A crashed host leaves the same record, so the wait needs a bound.
- **Cost.** A refusal after a crash comes 2 s later. A close that takes longer is still refused, and a repeated attach succeeds.
- **Test.** `test_attach_through_another_host_waits_for_the_close_of_the_first` in `tests/cluster/test_hidden_clients.py`.
