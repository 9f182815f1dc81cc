# K1460: A steady load hides a slow link (open)

- **Found by** a model tester of the [rule for overloaded nodes](../overload-and-liveness.md), which caused it.
- **Symptom.** A host read 10 MB/s, and a proxy then added 200 ms to the round trip between the targets. After 20 s both were in sync, the health was `redundant`, and a saved write took 283 ms.
  Release 0.3.0 excluded a target after 2.1 s, as did this version without the reads.
- **Cause.** `SaturationDetector` takes a process's highest rate so far for its link's capacity. Any steady load of 2 MB/s is therefore a saturation, also on an idle link, and `LinkProber` discards its probes.
- **Not attempted.** A fix needs evidence of a queue, such as the round trips to the hosts, and runs on separate machines to show that K730 does not return.
- **Test.** `SaturatedAdapter.IsNotInferredFromASteadyLoad` is the expected failure.
