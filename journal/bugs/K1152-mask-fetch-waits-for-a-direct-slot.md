# K1152: Pipelined requests deadlocked a shard's direct operations

- **Found by** a model tester.
- **Symptom.** A clone got one read and many `NO_HOLE` requests for one extent. None was answered, nor any later direct operation of that shard on the host.
- **Cause.** The fetch of the extent's mask held a pin, and waited for one of 1,023 slots. Each slot had a reservation that waited for that pin.
- **Fix.** The requests that wait for no lock have their own queue, and 32 slots that no other request takes.
- **Cost.** 3% fewer direct operations can be in flight.
- **Test.** `LayerIoTest.AMaskIsFetchedWhileDirectWritesToItsExtentTakeEverySlot`.
