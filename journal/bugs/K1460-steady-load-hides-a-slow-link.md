# K1460: A steady load hides a slow link

- **Found by** a model tester of the [rule for overloaded nodes](../overload-and-liveness.md), which caused it.
- **Symptom.** A host read 10 MB/s, and a proxy then added 200 ms to the round trip between the targets. After 20 s both were in sync, the health was `redundant`, and a saved write took 283 ms.
  Release 0.3.0 excluded a target after 2.1 s, as did this version without the reads.
- **Cause.** `SaturationDetector` takes a process's highest rate so far for its link's capacity. Any steady load of 2 MB/s is therefore a saturation, also on an idle link, and `LinkProber` discards its probes.
- **Fix.** The prober notes the rates at which all probes of two timeouts were fast. A saturation explains a slow probe only if a direction has since become 15% faster.
  The same case now ends in an exclusion after 2.1 s, in three of three runs. `bench/measure_saturation.py` still had none with one limited target, or under `pair balance`, in one run each.
- **Cost.** A load that rises by less than 15% into a standing queue of 50 ms, without any fast probe, gets a target excluded, as in release 0.3.0. This fix has not run on separate machines.
- **Test.** `SaturatedAdapter.IsNotInferredFromASteadyLoad`, which was its expected failure.
