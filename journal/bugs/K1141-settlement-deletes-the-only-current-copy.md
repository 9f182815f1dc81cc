# K1141: A settlement deletes the source beside an earlier disk of its name

Suspected by a model tester, and shown in the simulator. A disk moved back to a pair, which was then forced from a store that still had the disk's first copy.

**Cause.** The settlement took any ordinary disk of that name in the destination for the moved one, and deleted the only current copy.

**Fix.** After a rollback of the destination, the source is kept as `NAME.unverified-PAIR-ID`. The headers' counters cannot tell the two cases apart, because a client's writes need not change them.

**Test.** `NameSearch.TheSourceIsKeptIfTheDestinationReturnsWithAnEarlierDiskOfItsName`.

**Cost.** If the destination does have the moved disk, the operator deletes an outdated copy.
