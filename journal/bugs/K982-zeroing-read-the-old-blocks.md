# K982: Zeroing with `NO_HOLE` read the old blocks

- **Found by** a model tester.
- **Symptom.** Sixteen requests took a target from 122 to about 500 MiB. Over a corrupt block, the request failed with `EIO`.
- **Cause.** The primary listed the operations that need only their partial blocks, and the list lacked the reservation. It therefore loaded 1 MiB for each one.
  Their number was bounded only by the request slots of each host.
- **Fix.** Only an atomic operation loads a whole block. A reservation still has 32 KiB of image entries, so a shard has at most 64 uncommitted ones, for all hosts together.
  The others wait in their order of arrival.
- **Cost.** A shard reserves at most 64 MiB for each commit latency.
- **Test.** `Reservations.*` and `test_zeroing_overwrites_a_corrupt_block`.
