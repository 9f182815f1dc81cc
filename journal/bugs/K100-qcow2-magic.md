# K100: A read of a sector with the qcow2 magic erased outdated reads

- **Found by** the connectors tester, a model.
- **Symptom.** A client read a counter, then the first sector, and overwrote another client's update.
- **Cause.** The exemption for QEMU's header read applied to every program, and to whole sectors.
- **Fix.** It applies only to a migration's destination (see K16), and only to a read of less than a sector, which no guest can send.
- **Cost.** None.
- **Test.** `ReadSetTest.AGuestsReadOfASectorWithTheQcow2MagicKeepsIt`; `test_outdated_read_refuses_the_takeover[qcow2_header]`.
